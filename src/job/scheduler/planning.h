// Decides which nodes compute a job, and with how much memory.
#pragma once

#include <optional>
#include <set>

#include "job/records/job_record.h"
#include "job/scheduler/capacity.h"

namespace dfamin {

/// Returns the memory of all shares of the participants.
std::uint64_t get_plan_memory(const EpochPlan& plan, const ClusterView& view);

/// Returns the memory that the job gets if the nodes have it.
std::uint64_t get_ample_memory(const JobRecord& record);

/// Puts the etcd voters after the other nodes, and the coordinator last.
std::vector<NodeId> sort_by_control_load(const ClusterView& view, std::vector<NodeId> node_ids);

/// Chooses participants among `candidates`, or returns nothing if those lack the memory.
///
/// The survivors of `record.plan` keep their shards, so they load at most their share of the lost ones. If
/// they lack a twentieth of the workers, other candidates take over vacant shards. The job is planned anew
/// only if that gains: they lack memory, or a new plan has at least twice as many nodes.
/// The batches of the plan follow the memory of its ranks and `record.memory`.
std::optional<EpochPlan> plan_epoch(const JobRecord& record, const ClusterView& view,
                                    std::set<NodeId> candidates);

/// Returns the memory by which the ranks of a node decide what to keep on disk. It shrinks after each
/// shortage.
std::uint64_t get_memory_budget(const JobRecord& record, std::uint64_t memory_limit_bytes);

/// Returns the disk space on each participant that the logs and the result of a running job may take.
std::uint64_t estimate_new_fragment_bytes(const JobRecord& record, const ClusterView& view);

/// Returns the disk space on each node that repair leaves free for the largest of the accepted `jobs`,
/// or for all running ones.
/// Requires a healthy node.
std::uint64_t estimate_job_reserve(std::span<const JobRecord* const> jobs, const ClusterView& view);

/// Returns the number of nodes that the job would use in a large enough cluster with unlimited memory.
std::size_t get_preferred_worker_count(const JobSpecification& job, unsigned threads_per_node);

}  // namespace dfamin
