// What the cluster remembers of ended jobs after they are deleted: the latest failure, and for each power of
// two of the transition count and of the worker count the latest success. That bounds it at 450 small keys.
#pragma once

#include <optional>

#include "job/records/job_record.h"

namespace dfamin {

inline constexpr const char* kHistoryPrefix = "mirrored/job-history/";

struct JobSummary {
  std::string name;
  JobState state = JobState::kComplete;
  double finished_at = 0;
  std::uint64_t transition_count = 0;
  std::size_t worker_count = 0;
  std::uint64_t state_count = 0;
  std::vector<Milestone> milestones;  ///< Empty before release 0.5.0.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(JobSummary, name, state, finished_at, transition_count,
                                                worker_count, state_count, milestones)

/// Returns the operation that adds a job to the history, if `record` is complete or failed.
std::optional<Operation> make_history_update(const std::string& name, const JobRecord& record,
                                             const ProgressRecord& progress);

struct TimeEstimate {
  std::string reference_name;
  double seconds_left = -1;  ///< Negative if the comparison with the reference is unreliable.
};

/// Measures the pace of `job`, which has an epoch and has computed for `computing_seconds`, against the
/// latest complete job that had half to twice its transitions and workers, and applies it to the rest of that
/// job. Returns nothing if there is no such job. See journal/time-left.md.
std::optional<TimeEstimate> estimate_from_history(std::span<const JobSummary> history, const Job& job,
                                                  double computing_seconds);

/// Returns that estimate, or the verification's own if it is longer. The latter omits some steps.
/// `own_seconds_left` is ProgressRecord::seconds_left as of now.
TimeEstimate estimate_time_left(std::span<const JobSummary> history, const Job& job, double computing_seconds,
                                double own_seconds_left);

}  // namespace dfamin
