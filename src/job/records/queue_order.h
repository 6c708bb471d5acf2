// The order in which accepted jobs get nodes. See "The queue" in docs/reference/scheduling.md.
#pragma once

#include <tuple>

#include "job/records/job_mirror.h"

namespace dfamin {

/// Jobs that are submitted this long after JobRecord::deferred_at do not overtake the oldest job.
inline constexpr double kMaxDeferralSeconds = 15;

/// Returns the queued or running job that was submitted first, or null.
const Job* find_oldest_job(const JobSnapshot& snapshot);

/// By descending priority, and then by submission. Only finitely many jobs precede a deferred job, so the
/// oldest job always advances, and every job becomes the oldest.
class QueueOrder {
 public:
  using Key = std::tuple<std::int64_t, Revision, JobId>;

  /// `deferred_job` is the oldest job of `snapshot`, or null to ignore its deferral.
  QueueOrder(const JobSnapshot& snapshot, const Job* deferred_job);

  /// Jobs go in ascending order of this.
  Key get_key(const Job& job) const;

 private:
  JobId promoted_job_id_ = 0;
  Key promoted_key_;
};

}  // namespace dfamin
