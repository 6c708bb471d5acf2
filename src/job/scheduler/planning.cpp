#include "job/scheduler/planning.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "api/job_service.h"
#include "base/memory_budget.h"
#include "base/units.h"
#include "shard/placement.h"

namespace dfamin {
namespace {

/// The code, stacks, connections and storage buffers of a node.
constexpr std::uint64_t kNodeOverheadBytes = 64 << 20;
/// A rank's batches get its share of the usable memory, divided by this.
constexpr std::uint64_t kBatchMemoryDivisor = 8;
constexpr std::uint64_t kMinBatchBytes = 256 << 10;
constexpr std::uint64_t kMaxBatchBytes = 512 << 20;
/// After a shortage, a job gets this multiple of the memory if possible, and batches smaller by this factor.
constexpr std::uint64_t kShortageFactor = 4;
/// Erasure coding multiplies the bytes by up to 2.25, and a tenth of the disks may be unreachable.
constexpr std::uint64_t kDiskBytesPerStoredPercent = 250;

/// Up to about four seconds of computing, one node wins because its rounds cross no network.
constexpr std::uint64_t kSingleNodeTransitionsPerThread = 1 << 27;
constexpr std::uint64_t kDistributedTransitionsPerThread = 1 << 24;
constexpr std::uint64_t kMinTransitionsPerRank = 1 << 18;
/// Computing time falls as 1 / n on n nodes, but the latency of a round grows in proportion to n. Their sum
/// is least where n is the square root of the transitions per thread of one node divided by this value.
constexpr double kTransitionsPerSquaredNodeCount = 1 << 18;

/// From this size on, etcd and the coordinator take much of a core, and every exchange would wait for their
/// nodes.
constexpr std::size_t kLargeClusterNodeCount = 128;

std::uint64_t get_transition_count(const Shape& shape) {
  return std::uint64_t{shape.state_count} * shape.symbol_count;
}

/// 0 for a plain node, 1 for an etcd voter, 2 for the coordinator.
int get_control_load(const ClusterView& view, NodeId node_id) {
  if (view.coordinator && view.coordinator->node_id == node_id) return 2;
  return view.nodes.at(node_id).voter ? 1 : 0;
}

unsigned count_computing_threads(const ClusterView& view, NodeId node_id) {
  const unsigned thread_count = view.nodes.at(node_id).thread_count;
  const bool reserves_thread =
      thread_count > 1 && view.nodes.size() >= kLargeClusterNodeCount && get_control_load(view, node_id) > 0;
  return reserves_thread ? thread_count - 1 : thread_count;
}

/// Returns the least count, from `minimum_count` on, of leading `node_ids` that have `memory_bytes`, or 0.
std::size_t count_nodes_for_memory(const ClusterView& view, std::span<const NodeId> node_ids,
                                   std::size_t minimum_count, std::uint64_t memory_bytes) {
  for (std::size_t count = minimum_count; count <= node_ids.size(); ++count) {
    if (get_usable_memory(view, node_ids.first(count)) >= memory_bytes) return count;
  }
  return 0;
}

std::vector<NodeId> choose_workers(const JobRecord& record, const ClusterView& view,
                                   std::vector<NodeId> node_ids) {
  const JobSpecification& job = record.specification;
  std::ranges::stable_sort(node_ids, {}, [&](NodeId node_id) { return get_control_load(view, node_id); });
  std::size_t count =
      std::min(node_ids.size(), get_preferred_worker_count(job, view.nodes.at(node_ids[0]).thread_count));
  // With the headroom of an automatic count, the survivors of a fault can take over the lost shards.
  const std::uint64_t automatic_bytes = std::max(job.memory_bytes / 2 * 3, estimate_search_memory(job.shape));
  const std::uint64_t ample_bytes = std::max(job.requested_worker_count == 0 ? automatic_bytes : 0,
                                             kShortageFactor * record.memory.exhausted_bytes);
  const std::size_t ample_count = count_nodes_for_memory(view, node_ids, count, ample_bytes);
  count = ample_count == 0 ? node_ids.size() : ample_count;
  node_ids.resize(count_nodes_for_memory(view, node_ids, count, record.get_required_memory()));
  return node_ids;
}

EpochPlan assign_shards(const JobSpecification& job, const ClusterView& view,
                        std::span<const NodeId> workers) {
  const std::uint64_t rank_limit =
      std::min<std::uint64_t>(kMaxRankCount, get_transition_count(job.shape) / kMinTransitionsPerRank);
  EpochPlan plan;
  for (const NodeId node_id : workers) {
    const NodeInfo& node = view.nodes.at(node_id);
    const auto rank_count = static_cast<Rank>(
        std::clamp<std::uint64_t>(rank_limit / workers.size(), 1, count_computing_threads(view, node_id)));
    plan.participants.push_back({node_id, node.incarnation, plan.shard_count, rank_count});
    plan.shard_count += rank_count;
  }
  return plan;
}

std::uint64_t choose_batch_bytes(const EpochPlan& plan, const ClusterView& view,
                                 std::uint32_t reduction_count) {
  std::uint64_t rank_bytes = UINT64_MAX;
  for (const Participant& participant : plan.participants)
    rank_bytes = std::min(rank_bytes, get_job_memory(view.nodes.at(participant.node).memory_limit_bytes) /
                                          participant.rank_count);
  // Each reduction must take effect, also where the share exceeds what the engine would use.
  std::uint64_t batch_bytes = std::min(rank_bytes / kBatchMemoryDivisor, kMaxBatchBytes);
  for (std::uint32_t index = 0; index < reduction_count; ++index) batch_bytes /= kShortageFactor;
  return std::max(batch_bytes, kMinBatchBytes);
}

}  // namespace

std::uint64_t get_job_memory(std::uint64_t memory_limit_bytes) {
  return std::max(memory_limit_bytes / 100 * kJobMemoryPercent, kNodeOverheadBytes) - kNodeOverheadBytes;
}

std::uint64_t estimate_new_fragment_bytes(const JobRecord& record) {
  const JobSpecification& job = record.specification;
  return estimate_resources(job.shape, 0, job.input_bytes).storage_bytes / 100 * kDiskBytesPerStoredPercent /
         record.plan.participants.size();
}

void require_capacity(const ResourceEstimate& estimate, const ClusterView& view,
                      std::uint64_t free_disk_bytes) {
  const std::size_t node_count =
      std::ranges::count_if(view.nodes, [](const auto& entry) { return !entry.second.removed; });
  const std::size_t spare_count = node_count < 3 ? 0 : std::max<std::size_t>(1, node_count / 10);
  std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  node_ids.resize(std::min(node_ids.size(), node_count - spare_count));
  const std::uint64_t memory_bytes = get_usable_memory(view, node_ids);
  const std::uint64_t needed_disk_bytes = estimate.storage_bytes * kDiskBytesPerStoredPercent / 100;
  const auto fits_on = [&](std::size_t count) {
    return estimate.memory_bytes * node_ids.size() <= memory_bytes * count &&
           needed_disk_bytes * node_ids.size() / count <= free_disk_bytes;
  };
  if (fits_on(node_ids.size())) return;
  const std::string message = fmt::format(
      "job does not fit: it needs {} of memory and {} of disk; the cluster has {} of memory on "
      "{} nodes, with "
      "slack for failures, and {} of free disk",
      format_bytes(estimate.memory_bytes), format_bytes(needed_disk_bytes), format_bytes(memory_bytes),
      node_ids.size(), format_bytes(free_disk_bytes));
  if (fits_on(node_count - spare_count)) throw UnavailableError(message + ", while other nodes are down");
  throw JobRefusedError(message);
}

void require_capacity_for_shape(const Shape& shape, const ClusterView& view, std::size_t min_node_count) {
  if (view.nodes.empty()) return;
  std::size_t node_count =
      std::max<std::size_t>(min_node_count, view.nodes.rbegin()->first + 1) + view.pending_nodes.size();
  std::uint64_t node_bytes = 0;
  for (const auto& [node_id, node] : view.nodes) {
    node_count -= node.removed ? 1 : 0;
    node_bytes = std::max(node_bytes, get_job_memory(node.memory_limit_bytes));
  }
  const ResourceEstimate estimate = estimate_resources(shape, /*patch_count=*/0, /*input_bytes=*/0);
  if (estimate.memory_bytes <= node_count * node_bytes) return;
  const std::uint64_t disk_bytes = estimate.storage_bytes * kDiskBytesPerStoredPercent / 100;
  throw JobRefusedError(
      fmt::format("job does not fit: with {} states it needs {} of memory and {} of disk at least; the "
                  "cluster has at most {} "
                  "of memory on {} nodes",
                  format_count(shape.state_count), format_bytes(estimate.memory_bytes),
                  format_bytes(disk_bytes), format_bytes(node_count * node_bytes), node_count));
}

std::uint64_t get_usable_memory(const ClusterView& view, std::span<const NodeId> node_ids) {
  std::uint64_t bytes_per_thread = UINT64_MAX;
  std::uint64_t thread_count = 0;
  for (const NodeId node_id : node_ids) {
    const NodeInfo& node = view.nodes.at(node_id);
    bytes_per_thread =
        std::min(bytes_per_thread, get_job_memory(node.memory_limit_bytes) / node.thread_count);
    thread_count += count_computing_threads(view, node_id);
  }
  return thread_count * bytes_per_thread;
}

std::optional<EpochPlan> plan_epoch(const JobRecord& record, const ClusterView& view,
                                    const std::set<NodeId>& candidates) {
  if (candidates.empty()) return std::nullopt;
  EpochPlan plan = record.plan;
  std::erase_if(plan.participants, [&](const Participant& participant) {
    return !candidates.contains(participant.node) ||
           view.nodes.at(participant.node).incarnation != participant.incarnation;
  });
  const std::vector<NodeId> workers = choose_workers(record, view, {candidates.begin(), candidates.end()});
  const std::uint64_t survivor_bytes = get_usable_memory(view, plan.get_node_ids());
  const bool lack_memory =
      survivor_bytes < record.get_required_memory() ||
      (survivor_bytes <= record.memory.exhausted_bytes && plan.participants.size() < workers.size());
  if (lack_memory || 2 * plan.participants.size() <= workers.size()) {
    if (workers.empty()) return std::nullopt;
    plan = assign_shards(record.specification, view, workers);
  }
  drop_unaffordable_weights(plan, record, view);
  plan.batch_bytes = choose_batch_bytes(plan, view, record.memory.reduction_count);
  return plan;
}

void drop_unaffordable_weights(EpochPlan& plan, const JobRecord& record, const ClusterView& view) {
  if (plan.shard_weights.empty()) return;
  std::uint64_t total_weight = 0;
  std::uint64_t rank_count = 0;
  for (const Participant& participant : plan.participants) {
    total_weight += std::uint64_t{plan.shard_weights[participant.first_shard]} * participant.rank_count;
    rank_count += participant.rank_count;
  }
  const std::uint64_t rank_bytes = get_usable_memory(view, plan.get_node_ids()) / rank_count;
  if (record.memory.exhausted_bytes > 0 ||
      rank_bytes * total_weight / kFullWeight < record.get_required_memory())
    plan.shard_weights.clear();
}

std::size_t get_preferred_worker_count(const JobSpecification& job, unsigned threads_per_node) {
  if (job.requested_worker_count > 0) return job.requested_worker_count;
  const std::uint64_t single_node_load = get_transition_count(job.shape) / threads_per_node;
  if (single_node_load <= kSingleNodeTransitionsPerThread) return 1;
  const double latency_limit =
      std::sqrt(static_cast<double>(single_node_load) / kTransitionsPerSquaredNodeCount);
  return std::min(single_node_load / kDistributedTransitionsPerThread,
                  static_cast<std::uint64_t>(latency_limit));
}

}  // namespace dfamin
