// Divides the nodes among concurrent jobs, without I/O or clocks. See docs/reference/scheduling.md.
#pragma once

#include "job/scheduler/decisions.h"

namespace dfamin {

/// Everything on which a decision of the scheduler rests.
struct SchedulingState {
  const JobSnapshot& snapshot;
  const ClusterView& view;
  std::set<NodeId> eligible_nodes;  ///< See ExclusionList.
  Probes probes;
  RetryStates retries;
  std::map<JobId, EpochAge> epoch_ages;        ///< Lacks the epochs that have not reported yet.
  std::vector<std::uint64_t> free_disk_bytes;  ///< Of the nodes that have reported it.
  double now = 0;                              ///< Of the monotonic clock.
  double unix_time = 0;
  double seconds_since_retry = 0;  ///< Since any stalled job last had an epoch.

  EpochAge get_epoch_age(const Job& job) const {
    return epoch_ages.contains(job.id) ? epoch_ages.at(job.id) : EpochAge{};
  }
};

/// Returns the number of nodes that jobs of several workers leave to those of one.
std::size_t count_reserved_nodes(const ClusterView& view);

/// Returns `node_ids` without those that compute for another job than `job_id`.
std::set<NodeId> select_free_nodes(const JobSnapshot& snapshot, JobId job_id, std::set<NodeId> node_ids);

/// What one job asks of the cluster, whatever the other jobs hold.
class NodeDemand {
 public:
  /// `state` must outlive this object.
  NodeDemand(const SchedulingState& state, Job job);

  /// Whether the job has a plan if it runs alone. The other methods require that.
  bool fits_cluster() const { return worker_count_ > 0; }

  /// Returns the nodes that the job can use and no other job holds. They include its own.
  std::vector<NodeId> list_free_nodes() const;
  bool can_use_node(NodeId node_id) const { return candidates_.contains(node_id); }

  /// Returns the plan on `node_ids`, less the reserved ones. It keeps the survivors of the job's epoch. The
  /// other jobs of one worker count as the reserve, unless that worker is among `node_ids`.
  std::optional<EpochPlan> plan_on_nodes(std::span<const NodeId> node_ids) const;

  /// Whether the job may start with `plan`: it has the memory that the job has alone, as far as the job has a
  /// use for it, and half of the workers or all requested ones.
  bool is_enough_to_start(const EpochPlan& plan) const;
  /// Likewise for a job that yields nodes to another, but half of the requested workers suffice.
  bool is_enough_to_continue(const EpochPlan& plan) const;

 private:
  std::set<NodeId> drop_reserve(std::span<const NodeId> node_ids, std::size_t count) const;

  const SchedulingState& state_;
  Job job_;
  std::set<NodeId> candidates_;
  std::size_t reserved_count_ = 0;  ///< 0 if the job may use the reserve.
  std::size_t worker_count_ = 0;    ///< If it runs alone.
  std::uint64_t min_memory_bytes_ = 0;
};

/// Whether the disks have room for all that `jobs` write. A single job always has it, by its admission.
/// Several require `state.free_disk_bytes`.
bool fit_disks_together(const SchedulingState& state, std::span<const Job* const> jobs);

/// Returns the plan that replaces the epoch of `job` after a fault, on its own and the free nodes, or nothing
/// if those lack the memory.
std::optional<EpochPlan> plan_recovery(const SchedulingState& state, const Job& job);

/// Returns a plan that adds free nodes to the epoch of `job`, if that is worth a restart. Call it right after
/// a commit.
std::optional<EpochPlan> plan_growth(const SchedulingState& state, const Job& job);

}  // namespace dfamin
