#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "cluster/prefix_mirror.h"
#include "job/job_record.h"

namespace dfamin {

/// All job records, without progress, at one revision.
struct JobSnapshot {
  Revision revision = 0;
  std::map<std::string, std::shared_ptr<const Job>> jobs;

  /// Both return null if there is no such job. At most one job has an epoch.
  const Job* find_job(const std::string& name) const;
  const Job* find_job_with_epoch() const;
};

/// A node's cached copy of the job records. It may be stale. Thread-safe.
class JobMirror {
 public:
  explicit JobMirror(EtcdClient& etcd);

  /// Never null.
  std::shared_ptr<const JobSnapshot> get_snapshot() const;

  /// Returns once the mirror shows that the record of `job` was changed or deleted, or at `deadline`.
  void wait_for_change(const Job& job, Clock::time_point deadline) const;

  /// Makes all current and later calls of wait_for_change throw UnavailableError.
  void interrupt_waits();

  /// Calls `listener`, which must not block or use the mirror, after each change until the result is
  /// released.
  [[nodiscard]] std::shared_ptr<void> subscribe(std::function<void()> listener);

 private:
  void apply_entries(const PrefixMirror::Entries& entries, Revision revision);

  mutable std::mutex mutex_;  ///< Guards `snapshot_`, `listeners_` and `is_interrupted_`.
  mutable std::condition_variable changed_;
  std::shared_ptr<const JobSnapshot> snapshot_ = std::make_shared<JobSnapshot>();
  std::list<std::function<void()>> listeners_;
  bool is_interrupted_ = false;
  PrefixMirror prefix_mirror_;
};

}  // namespace dfamin
