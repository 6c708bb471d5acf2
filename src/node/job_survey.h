// Follows a job's references to its stored segments, and asks their holders about them.
#pragma once

#include <stop_token>

#include "job/node_context.h"
#include "node/job_segments.h"

namespace dfamin {

struct JobSurvey {
  JobStage stage = JobStage::kUnknown;  ///< Later than that of the argument if the job has moved on.
  SegmentSurvey segments;
};

enum class SurveyedData : std::uint8_t {
  kIrreplaceable,  ///< See SegmentRole.
  kAll,            ///< Lost segments of the other roles are ignored.
};

/// A job whose segments cannot be listed has an undetermined segment. Throws AbortedError after a stop
/// request, and UnavailableError if etcd fails.
JobSurvey survey_job(const NodeContext& node, const Job& job, SurveyedData data,
                     const std::stop_token& stop_token);

}  // namespace dfamin
