#pragma once

#include "base/periodic_task.h"
#include "job/publication/write_barrier.h"
#include "job/scheduler/coordinator_watch.h"
#include "job/scheduler/disk_watch.h"
#include "job/scheduler/epoch_monitor.h"
#include "job/scheduler/exclusion_list.h"
#include "job/scheduler/queue_policy.h"
#include "job/scheduler/quorum_watch.h"
#include "job/worker/worker.h"

namespace dfamin {

/// While this node is the coordinator, applies the actions of select_queue_action, and replaces an epoch that
/// has a fault or can grow. All state that correctness needs is in etcd, so a new coordinator simply adopts
/// the running epochs.
class Scheduler {
 public:
  Scheduler(const NodeContext& node, Worker& worker, WriteBarrier& write_barrier, StatusPoller& status_poller,
            std::function<bool(const Job&)> has_lost_input);

 private:
  /// Is discarded when the term ends.
  struct Term {
    Coordinator coordinator;
    Revision required_mirror_revision = 0;
    ExclusionList exclusions;
    RetryStates retries;
    Probes latest_probes;  ///< Of each node. See has_substitutes.
    double next_probe_time = 0;
    Probes queue_probes;  ///< Those that have kept a waiting job from starting.
    double queue_probe_expiry_time = 0;
    double next_queue_time = 0;  ///< Until then, only a change of the jobs causes a decision on the queue.
    std::map<JobId, std::unique_ptr<EpochMonitor>> monitors;
    double retry_time = get_clock_seconds();      ///< When a stalled job last had an epoch.
    std::shared_ptr<const JobSnapshot> snapshot;  ///< On which the current decision rests.
  };
  using Planner = std::function<std::optional<EpochPlan>(const SchedulingState&)>;

  /// Returns false if the mirror is too old for a decision.
  bool schedule_jobs();
  /// A stalled job gets no epoch while the audit finds its input lost, because that would only delay others.
  void postpone_lost_jobs(const JobSnapshot& snapshot);
  void update_monitors();
  /// Returns whether it has tried to change the job's record, which outdates the snapshot.
  bool supervise_epoch(const Job& job, const ClusterView& view);
  void advance_queue();
  void interrupt_jobs(InterruptJobs action);
  /// `view` must outlive the result.
  SchedulingState make_state(const ClusterView& view, const Probes& probes) const;
  /// Resigns if schedule_jobs has been blocked or failing for a minute, whatever the cause.
  void check_progress();
  void resign_coordinator(std::string_view cause);
  /// Resigns, and returns true, if most nodes have failed its probes. `job` may be newer than the snapshot.
  bool resign_if_cut_off(const Job& job);
  /// Replaces the epoch of `job`, in which this node computes, by one on other nodes, if the job fits them.
  /// The next coordinator would otherwise have to detect the broken links again.
  void leave_epoch(Job job);
  /// Returns whether this node is the coordinator and reaches etcd.
  bool update_term(const ClusterView& view);
  /// Returns false if the epoch continues.
  bool handle_fault(const Job& mirrored_job, Fault fault, const ClusterView& view);
  /// Like can_run_without, on the nodes that no other job holds. If the answer depends on the nodes that have
  /// declined work, probes them again.
  bool has_substitutes(const Job& job, const ClusterView& view, std::span<const NodeId> suspects);
  /// Writes the record of `job`, and drops its checkpoint unless it has just committed another.
  void discard_checkpoint(Job job);
  /// Returns the excluded nodes.
  std::vector<NodeId> exclude_suspects(const Fault& fault, const Job& job);
  std::set<NodeId> select_eligible_nodes(const ClusterView& view) const {
    return term_.exclusions.select_eligible_nodes(view, get_clock_seconds());
  }
  /// Replaces the epoch of `job`. It is requeued if other jobs hold the nodes that it needs, and stalls if
  /// there are none.
  void recover_job(Job job, const std::string& cause);
  /// Returns false if the epoch continues.
  bool grow_job(Job job);
  void stall_job(Job job, const std::string& interruption);
  /// `interruption` is the cause of the recovery, or empty.
  void start_epoch(Job job, const EpochPlan& plan, const std::string& interruption, const Probes& probes);
  /// Returns the first result of `make_plan` whose nodes are all in `probes`, to which it adds.
  std::optional<EpochPlan> plan_on_reachable_nodes(const Job& job, const Planner& make_plan, Probes& probes);
  /// Adds to `probes`, and excludes the nodes that should not compute `job`.
  void probe_candidates(const Job& job, const EpochPlan& plan, Probes& probes);
  /// Writes the result of `make_record`, which may be called again when `job.progress` has advanced. Does
  /// nothing if the record was changed by someone else or the term has ended.
  void write_record(Job& job, const std::function<JobRecord()>& make_record);

  NodeContext node_;
  Worker& worker_;
  WriteBarrier& write_barrier_;
  const std::function<bool(const Job&)> has_lost_input_;
  DiskWatch disk_watch_;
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
