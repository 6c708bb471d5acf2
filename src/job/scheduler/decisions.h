// The decisions of Scheduler, as functions without I/O or clocks. `now` is in seconds of the monotonic clock.
#pragma once

#include "job/records/job_mirror.h"
#include "job/scheduler/fault_detector.h"

namespace dfamin {

/// While the cluster starts, jobs wait until no node has joined for a moment, instead of taking the first
/// few.
struct StartupState {
  std::size_t peak_healthy_node_count = 0;
  double last_join_time = 0;
  bool has_started = false;
};

StartupState advance_startup(StartupState state, const ClusterView& view, double now);

inline constexpr int kMinStalledErrorCount = 2;
inline constexpr double kShortageExpirySeconds = 50;

/// The errors of a job since it last committed a checkpoint.
struct RetryState {
  SegmentRef checkpoint;
  int error_count = 0;
  int internal_error_count = 0;
  int lost_segment_count = 0;
  std::map<NodeId, Revision> damaged_scratch_epochs;  ///< The first of each node.
  double retry_time = 0;
  double shortage_expiry_time = 0;  ///< See expire_shortages.
  /// The latest epoch whose fault the counts include. It is detected again if the response was not written.
  Revision counted_epoch = 0;
};
using RetryStates = std::map<JobId, RetryState>;

/// Returns a state for each running or stalled job of `snapshot`: that in `retries`, or else the one with
/// which a new coordinator continues the pause in its record.
RetryStates update_retry_states(const JobSnapshot& snapshot, const RetryStates& retries, double now,
                                double unix_time);

/// Returns the cause of a recovery in which a job has yielded nodes to the job `name`.
std::string describe_interruption(const std::string& name);

/// Returns `record` back in the queue. Its next epoch resumes from its checkpoint.
JobRecord requeue_job(JobRecord record, const std::string& cause);

/// For a stalled job that other jobs keep from retrying. Returns its record without the reason if the pause
/// is over and the healthy nodes suffice, or with current figures if they do not. Returns nothing for no
/// change.
std::optional<JobRecord> review_stalled_job(const JobRecord& record, const RetryState& retry,
                                            const ClusterView& view, double now);

struct FaultResponse {
  JobRecord record;  ///< If it still has an epoch, a new one replaces that at once.
  RetryState retry;
  bool discards_checkpoint = false;  ///< See discard_lost_checkpoint.
};

/// After a memory shortage the job gets smaller batches and more nodes, and transfers slow down. It stalls
/// if the smallest batches do not fit on the healthy nodes while transfers are paused. No shortage fails it.
FaultResponse respond_to_fault(const Job& job, RetryState retry, const Fault& fault, const ClusterView& view,
                               double now, double unix_time);

/// Returns `job` without the checkpoint from which it would resume. If that undoes commits, it is in a new
/// attempt with the same seed. A job of shard files groups them again. An attempt that has committed after a
/// fallback is followed by one from the input.
Job discard_lost_checkpoint(Job job);

/// The probes before an epoch. A node that did not answer has no report.
using Probes = std::map<NodeId, std::optional<WorkerReport>>;

/// Returns nothing unless one of `probes` shows that the kernel has killed a node of `job` for lack of
/// memory. The job then gets more memory than `plan_bytes` and smaller batches, after a pause that grows with
/// each kill.
std::optional<FaultResponse> respond_to_oom_kill(const Job& job, RetryState retry, const Probes& probes,
                                                 std::uint64_t plan_bytes, double now, double unix_time);

/// Returns the healthy nodes that have not failed a probe and do not drain. Leaves out those that are not
/// `eligible_nodes` or decline work, unless the job needs their memory.
std::set<NodeId> select_candidates(const JobRecord& job, const ClusterView& view,
                                   std::set<NodeId> eligible_nodes, const Probes& probes);

/// Whether the job fits the `eligible_nodes` that are no `suspects`, and have not declined work.
bool can_run_without(const JobRecord& job, const ClusterView& view, std::set<NodeId> eligible_nodes,
                     const Probes& probes, std::span<const NodeId> suspects);

/// Returns the results of find_steal_outliers that the first epoch of `job` leaves out. With the healthy
/// nodes that are not eligible, such as those that earlier jobs left out, they are at most a twentieth. The
/// job must fit the rest, because select_candidates would otherwise also take the nodes with faults.
std::vector<NodeId> select_avoided_nodes(const JobRecord& job, const ClusterView& view,
                                         const std::set<NodeId>& eligible_nodes, const Probes& probes,
                                         std::vector<NodeId> outliers);

/// Returns the nodes that are neither eligible nor in `plan`, although they are healthy or computed `job`
/// before. One that did not answer its probe is not eligible, even while it has its lease.
std::vector<NodeId> list_excluded_nodes(const Job& job, const EpochPlan& plan, const ClusterView& view,
                                        const std::set<NodeId>& eligible_nodes, const Probes& probes);

/// A fault names only the workers that were detected first. If `plan` has lost several, returns a suffix for
/// its cause that names them all.
std::string describe_lost_workers(const EpochPlan& plan, const ClusterView& view, const Probes& probes);

JobRecord make_cancelled_record(const Job& job);

/// Returns the record of `job` in a new epoch. `interruption` is the cause of the recovery, or empty.
JobRecord begin_epoch(const Job& job, EpochPlan plan, const RetryState& retry,
                      const std::string& interruption, double unix_time);

/// Lets a job without a plan try the nodes again on which it ran out of memory a while ago, because the
/// shortage may have had a passing cause. A job that now gets more memory than that drops its restrictions.
void expire_shortages(JobRecord& job, const RetryState& retry, const ClusterView& view, double now);

/// Whether `job` is stalled, and has no plan although all nodes are healthy: it ran out of memory, or its
/// estimate has outgrown the cluster.
bool exceeds_cluster_memory(const JobRecord& job, const ClusterView& view);

/// Returns the record of a job for which there is no plan, or nothing if users already see just that.
std::optional<JobRecord> stall_for_memory(const Job& job, const std::string& interruption,
                                          const ClusterView& view);

/// Returns the reason of a job for which there is no plan.
std::string describe_missing_memory(const JobRecord& job, const ClusterView& view);

}  // namespace dfamin
