// Decides whether a job fits the cluster, and which nodes compute it.
#pragma once

#include <optional>
#include <set>

#include "cluster/membership/cluster_view.h"
#include "engine/resources.h"
#include "job/records/job_record.h"

namespace dfamin {

/// Returns the memory that a job can use on a node with this limit.
std::uint64_t get_job_memory(std::uint64_t memory_limit_bytes);

/// Returns the disk space on each participant that the logs and the result of a running job may take.
std::uint64_t estimate_new_fragment_bytes(const JobRecord& record);

/// Throws JobRefusedError, with the needed and available figures, unless the job fits the healthy nodes even
/// when a tenth of the cluster (at least one node of three or more) is down. Throws UnavailableError instead
/// if it will fit once the missing nodes return. Requires a healthy node.
void require_capacity(const ResourceEstimate& estimate, const ClusterView& view,
                      std::uint64_t free_disk_bytes);

/// Throws JobRefusedError if no input of `shape` could fit, even if the nodes that are down or have not
/// started were as large as the largest one. `min_node_count` counts the node IDs known to have been
/// assigned.
void require_capacity_for_shape(const Shape& shape, const ClusterView& view, std::size_t min_node_count);

/// Returns the memory that a job can use on `node_ids`. All ranks get equal shares, so the node with the
/// least memory per thread limits it.
std::uint64_t get_usable_memory(const ClusterView& view, std::span<const NodeId> node_ids);

/// Chooses participants among `candidates`, or returns nothing if those lack the memory.
///
/// The survivors of `record.plan` keep their shards, so they load only their share of the lost ones. The job
/// is planned anew only if that gains: they lack memory, or a new plan has at least twice as many nodes.
/// The batches of the plan follow the memory of its ranks and `record.memory`.
std::optional<EpochPlan> plan_epoch(const JobRecord& record, const ClusterView& view,
                                    const std::set<NodeId>& candidates);

/// Clears `plan.shard_weights` if the fast nodes may lack the memory for their larger shares.
void drop_unaffordable_weights(EpochPlan& plan, const JobRecord& record, const ClusterView& view);

/// Returns the number of nodes that the job would use in a large enough cluster with unlimited memory.
std::size_t get_preferred_worker_count(const JobSpecification& job, unsigned threads_per_node);

}  // namespace dfamin
