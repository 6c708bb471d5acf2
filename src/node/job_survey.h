// Follows a job's references to its stored segments, and asks their holders about them.
#pragma once

#include <stop_token>

#include "job/node_context.h"

namespace dfamin {

/// The set of a job's irreplaceable segments is replaced with each stage.
enum class JobStage : std::uint8_t { kUnknown, kUploading, kSealed, kComplete, kAbandoned };

JobStage get_stage(const Job& job);

struct JobSurvey {
  JobStage stage = JobStage::kUnknown;  ///< Later than that of the argument if the job has moved on.
  SegmentSurvey segments;
};

enum class SurveyedData : std::uint8_t {
  kIrreplaceable,  ///< The symbol names, and the finished parts, the input or the result.
  /// Also the checkpoints, grouped shard files, unfinished parts and member lists. Their lost segments are
  /// ignored, since they are computed or uploaded again, or only serve comparisons.
  kAll,
};

/// A job whose segments cannot be listed has an undetermined segment. Throws AbortedError after a stop
/// request, and UnavailableError if etcd fails.
JobSurvey survey_job(const NodeContext& node, const Job& job, SurveyedData data,
                     const std::stop_token& stop_token);

}  // namespace dfamin
