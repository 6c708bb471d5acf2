#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "cluster/membership/membership.h"
#include "job/records/job_history.h"

namespace dfamin {

/// All job records, without progress, at one revision.
struct JobSnapshot {
  Revision revision = 0;
  Revision change_revision = 0;  ///< Of kLatestChangeKey.
  std::map<std::string, std::shared_ptr<const Job>> jobs;
  std::vector<JobSummary> history;

  /// Returns null if there is no such job.
  const Job* find_job(const std::string& name) const;
  /// Returns the job in whose epoch `node_id` computes, or null. No two epochs share a node.
  const Job* find_job_on_node(NodeId node_id) const;
  std::vector<const Job*> list_jobs_with_epoch() const;
};

/// A node's cached copy of the job records. It may be stale. Thread-safe.
class JobMirror {
 public:
  explicit JobMirror(Membership& membership);

  /// Never null.
  std::shared_ptr<const JobSnapshot> get_snapshot() const { return snapshots_.get_value(); }

  /// Returns once the mirror shows that the record of `job` was changed or deleted, or at `deadline`.
  void wait_for_change(const Job& job, Clock::time_point deadline) const;

  /// Returns a snapshot of at least `revision`, at which a mirrored key was written. Throws UnavailableError
  /// after a few seconds.
  std::shared_ptr<const JobSnapshot> wait_for_revision(Revision revision) const;

  /// Makes all current and later waits throw UnavailableError.
  void interrupt_waits();

  /// See Observable::subscribe.
  [[nodiscard]] Subscription subscribe(Observable<JobSnapshot>::Callback callback) {
    return snapshots_.subscribe(std::move(callback));
  }

 private:
  void decode_jobs(const MirrorSnapshot& mirror);

  Observable<JobSnapshot> snapshots_;
  mutable std::mutex mutex_;  ///< Guards `is_interrupted_`, and is held to notify `changed_`.
  mutable std::condition_variable changed_;
  bool is_interrupted_ = false;
  Subscription mirror_subscription_;
};

}  // namespace dfamin
