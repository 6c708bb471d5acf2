#pragma once

#include "base/periodic_task.h"
#include "job/publication/write_barrier.h"
#include "job/scheduler/coordinator_watch.h"
#include "job/scheduler/decisions.h"
#include "job/scheduler/epoch_monitor.h"
#include "job/scheduler/exclusion_list.h"
#include "job/scheduler/quorum_watch.h"
#include "job/worker/worker.h"

namespace dfamin {

/// While this node is the coordinator, runs the accepted jobs one at a time by priority and in order of
/// submission, and replaces an epoch that has a fault. A stalled job gives way to later ones. All state that
/// correctness needs is in etcd, so a new coordinator simply adopts the running epoch.
class Scheduler {
 public:
  Scheduler(const NodeContext& node, Worker& worker, WriteBarrier& write_barrier,
            std::function<bool(const Job&)> has_lost_input);

 private:
  /// Is discarded when the term ends.
  struct Term {
    Coordinator coordinator;
    Revision required_mirror_revision = 0;
    ExclusionList exclusions;
    RetryStates retries;
    Probes probes;  ///< Of the latest plan. See has_substitutes.
    double next_probe_time = 0;
    std::unique_ptr<EpochMonitor> monitor;
    double epoch_start_time = 0;              ///< Of `monitor`.
    double retry_time = get_clock_seconds();  ///< When a stalled job last had an epoch.
    double commit_check_time = 0;
    double first_commit_seconds = 0;  ///< See select_preempting_job.
    Revision snapshot_revision = 0;   ///< Of the snapshot on which the current decision rests.
  };

  /// Returns false if the mirror is too old for a decision.
  bool schedule_jobs();
  /// A stalled job gets no epoch while the audit finds its input lost, because that would only delay others.
  void postpone_lost_jobs(const JobSnapshot& snapshot);
  void supervise_epoch(const Job& job, const JobSnapshot& snapshot, const ClusterView& view);
  /// Resigns if schedule_jobs has been blocked or failing for a minute, whatever the cause.
  void check_progress();
  void resign_coordinator(std::string_view cause);
  /// Replaces an epoch in which this node computes by one on the other healthy nodes, if the job fits them.
  /// The next coordinator would otherwise have to detect the broken links again.
  void leave_epoch(Job job);
  /// Returns whether this node is the coordinator and reaches etcd.
  bool update_term(const ClusterView& view);
  void check_first_commit(const Job& mirrored_job);
  void preempt_job(Job job, const Job& urgent_job);
  void review_stalled_jobs(const JobSnapshot& snapshot, const ClusterView& view);
  void handle_fault(const Job& mirrored_job, Fault fault, const ClusterView& view);
  /// Like can_run_without. If the answer depends on the nodes that have declined work, probes them again.
  bool has_substitutes(const JobRecord& job, const ClusterView& view, std::span<const NodeId> suspects);
  /// Writes the record of `job`, and drops its checkpoint unless it has just committed another.
  void discard_checkpoint(Job job);
  /// Returns the excluded nodes.
  std::vector<NodeId> exclude_suspects(const Fault& fault, const EpochPlan& plan);
  std::set<NodeId> select_eligible_nodes(const ClusterView& view) const {
    return term_.exclusions.select_eligible_nodes(view, get_clock_seconds());
  }
  /// Stalls the job if the nodes lack memory. `interruption` is the cause of the recovery, or empty.
  void start_epoch(Job job, const std::string& interruption);
  /// Adds the nodes that it has asked to `probes`.
  std::optional<EpochPlan> plan_on_reachable_nodes(const Job& job, Probes& probes);
  /// Writes the result of `make_record`, which may be called again when `job.progress` has advanced. Does
  /// nothing if the record was changed by someone else or the term has ended.
  void write_record(Job& job, const std::function<JobRecord()>& make_record);

  NodeContext node_;
  Worker& worker_;
  WriteBarrier& write_barrier_;
  const std::function<bool(const Job&)> has_lost_input_;
  /// Runs of `watchdog_` since the last decision. Unlike a clock, it stands still while the process is
  /// paused.
  std::atomic<int> undecided_check_count_ = 0;
  // Only `task_` uses these.
  Term term_;
  StartupState startup_;
  QuorumWatch quorum_watch_;
  CoordinatorWatch coordinator_watch_{node_};

  PeriodicTask task_;
  PeriodicTask watchdog_;
  Subscription subscription_;
};

}  // namespace dfamin
