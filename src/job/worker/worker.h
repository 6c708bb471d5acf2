#pragma once

#include "job/worker/epoch_run.h"
#include "job/worker/steal_meter.h"

namespace dfamin {

/// Runs this node's ranks of the epoch that the job records assign to it, and answers the coordinator's
/// polls.
class Worker {
 public:
  Worker(const NodeContext& node, GroupRegistry& groups);
  ~Worker();

  /// Asks coordinators to plan without this node, unless the job needs its memory. Thread-safe.
  void decline_work(Clock::duration duration) { decline_deadline_ = Clock::now() + duration; }

  /// Asks coordinators to continue this node's job without it after the next commit, and to give it no other.
  /// Final. Thread-safe.
  void begin_drain() { is_draining_ = true; }
  bool is_draining() const { return is_draining_; }
  /// Returns the job in whose epoch this process computes, or null. Thread-safe.
  const Job* find_own_job(const JobSnapshot& snapshot) const;

 private:
  void follow_epoch();
  void measure_steal();
  WorkerReport make_report(const ReportRequest& request) const;

  NodeContext node_;
  GroupRegistry& groups_;
  const std::optional<OomKill> oom_kill_;
  std::atomic<bool> is_draining_ = false;
  std::atomic<Clock::time_point> decline_deadline_{};
  std::atomic<Clock::time_point> follow_time_{Clock::now()};  ///< Of the latest call of follow_epoch.
  ScratchSpace scratch_space_;
  std::optional<AttemptState> attempt_;  ///< Only `task_` and `run_` use it.
  mutable std::mutex mutex_;             ///< Guards the next two members, which only `task_` changes.
  StealMeter steal_meter_;
  std::unique_ptr<EpochRun> run_;
  PeriodicTask task_;
  Subscription subscription_;
};

}  // namespace dfamin
