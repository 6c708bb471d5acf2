// What a set of nodes can hold. `dfamin estimate`, uploads, admission and planning all decide by it, so an
// accepted job has a plan.
#pragma once

#include "cluster/membership/cluster_view.h"
#include "engine/resources.h"
#include "job/scheduler/disk_capacity.h"
#include "shard/rank_shares.h"

namespace dfamin {

/// Returns the memory that a job can use on a node with this limit.
std::uint64_t get_job_memory(std::uint64_t memory_limit_bytes);

/// Returns the memory that each thread of `node` has for a job.
std::uint64_t get_thread_memory(const NodeInfo& node);

/// In a large cluster, the voters and the coordinator keep a thread for their other duties.
unsigned count_computing_threads(const ClusterView& view, NodeId node_id);

/// One way to divide a job among unequal nodes: a thread with at least `full_share_bytes` of memory gets a
/// full share of the states, and any other a proportional one.
struct MemoryLayout {
  std::uint64_t full_share_bytes = 0;
  std::uint64_t total_bytes = 0;     ///< Of all shares.
  std::uint64_t max_node_bytes = 0;  ///< Of the shares of one node.

  /// Returns 0 if `node` is too small to compute.
  MemoryShare get_share(const NodeInfo& node) const;
};

/// Returns the most even layout of `node_ids` that has `memory_bytes`, or else the largest. Another node
/// never makes the largest one smaller.
MemoryLayout choose_layout(const ClusterView& view, std::span<const NodeId> node_ids,
                           std::uint64_t memory_bytes);

/// Returns the `total_bytes` of the largest layout.
std::uint64_t get_usable_memory(const ClusterView& view, std::span<const NodeId> node_ids);

/// Returns the usable memory without the slack for failures: a tenth, or the largest node if that is more.
/// Up to the memory of two such nodes, there is no slack. Another node never lowers the result.
std::uint64_t get_admissible_memory(const ClusterView& view, std::span<const NodeId> node_ids);
/// That of the members. A node that was retired without a replacement counts too: the slack is for its
/// failure, and must not be subtracted again.
std::uint64_t get_admissible_memory(const ClusterView& view);

/// Returns the free disk space that a job needs once its input is stored. That includes scratch files, unless
/// the survivors of a tolerated outage have the memory to do without.
DiskDemand get_required_disk(const ResourceEstimate& estimate, const ClusterView& view);

/// Returns the nodes that are neither removed nor retired, healthy or not.
std::vector<NodeId> list_member_ids(const ClusterView& view);

/// Throws JobRefusedError, with the needed and available figures, unless the job fits the admissible memory
/// and the free disk of the cluster. Throws UnavailableError instead if it needs nodes that are down.
/// `free_disk_bytes` has an element for each healthy node, of which there must be one. For `copied_bytes`,
/// see DiskDemand.
void require_capacity(const ResourceEstimate& estimate, const ClusterView& view,
                      std::span<const std::uint64_t> free_disk_bytes, std::uint64_t copied_bytes = 0);

/// Throws JobRefusedError if require_capacity would refuse every input of `shape`, even if the nodes that
/// have not started were as large as the largest one. `min_node_count` counts the node IDs known to be
/// assigned.
void require_capacity_for_shape(const Shape& shape, ClusterView view, std::size_t min_node_count);

}  // namespace dfamin
