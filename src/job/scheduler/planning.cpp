#include "job/scheduler/planning.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "shard/placement.h"

namespace dfamin {
namespace {

/// A rank's batches get its share of the usable memory, divided by this.
constexpr std::uint64_t kBatchMemoryDivisor = 8;
/// Likewise for a job that barely fits.
constexpr std::uint64_t kTightBatchMemoryDivisor = 32;
constexpr std::uint64_t kMinBatchBytes = 256 << 10;
constexpr std::uint64_t kMaxBatchBytes = 512 << 20;
/// After a shortage, a job gets this multiple of the memory if possible, and batches smaller by this factor.
constexpr std::uint64_t kShortageFactor = 4;
/// It also gets at most one rank for this much memory, because the buffers of a rank for one chunk of wide or
/// incompressible rows take tens of MB.
constexpr std::uint64_t kMinRankBytes = 64 << 20;

/// A substitute loads a whole share, whereas the survivors divide it. That pays only if few of them are left.
constexpr std::size_t kWorkersPerVacancy = 20;

/// Up to about four seconds of computing, one node wins because its rounds cross no network.
constexpr std::uint64_t kSingleNodeTransitionsPerThread = 1 << 27;
constexpr std::uint64_t kDistributedTransitionsPerThread = 1 << 24;
constexpr std::uint64_t kMinTransitionsPerRank = 1 << 18;
/// Computing time falls as 1 / n on n nodes, but the latency of a round grows in proportion to n. Their sum
/// is least where n is the square root of the transitions per thread of one node divided by this value.
constexpr double kTransitionsPerSquaredNodeCount = 1 << 18;

/// 0 for a plain node, 1 for an etcd voter, 2 for the coordinator.
int get_control_load(const ClusterView& view, NodeId node_id) {
  if (view.is_coordinator(node_id)) return 2;
  return view.nodes.at(node_id).voter ? 1 : 0;
}

/// Returns the preferred number of `node_ids`, or more if the job has a use for their memory.
std::vector<NodeId> choose_workers(const JobRecord& record, const ClusterView& view,
                                   std::vector<NodeId> node_ids) {
  node_ids = sort_by_control_load(view, std::move(node_ids));
  const std::size_t preferred_count =
      std::min(node_ids.size(),
               get_preferred_worker_count(record.specification, view.nodes.at(node_ids[0]).thread_count));
  std::vector<std::size_t> counts(node_ids.size() - preferred_count);
  std::iota(counts.begin(), counts.end(), preferred_count);
  const auto ample_count = std::ranges::partition_point(counts, [&](std::size_t count) {
    return get_usable_memory(view, std::span(node_ids).first(count)) < get_ample_memory(record);
  });
  if (ample_count != counts.end()) node_ids.resize(*ample_count);
  return node_ids;
}

EpochPlan assign_shards(const JobRecord& record, const ClusterView& view, std::vector<NodeId> workers) {
  const MemoryLayout layout =
      choose_layout(view, workers, std::max(get_ample_memory(record), record.specification.in_memory_bytes));
  std::erase_if(workers, [&](NodeId node_id) { return layout.get_share(view.nodes.at(node_id)) == 0; });
  std::uint64_t rank_limit = std::min<std::uint64_t>(
      kMaxRankCount - workers.size(), record.specification.get_transition_count() / kMinTransitionsPerRank);
  if (record.memory.reduction_count > 0)
    rank_limit = std::min(rank_limit, layout.total_bytes / kMinRankBytes);
  std::uint64_t total_thread_count = 0;
  for (const NodeId node_id : workers) total_thread_count += count_computing_threads(view, node_id);

  EpochPlan plan{.full_share_bytes = layout.full_share_bytes};
  for (const NodeId node_id : workers) {
    const NodeInfo& node = view.nodes.at(node_id);
    const unsigned thread_count = count_computing_threads(view, node_id);
    const auto rank_count = static_cast<Rank>(
        std::clamp<std::uint64_t>(rank_limit * thread_count / total_thread_count, 1, thread_count));
    plan.participants.push_back({node_id, node.incarnation, plan.shard_count, rank_count});
    plan.shard_count += rank_count;
    plan.shard_shares.resize(plan.shard_count, layout.get_share(node));
  }
  if (std::ranges::min(plan.shard_shares) == kFullShare) plan.shard_shares.clear();
  return plan;
}

/// Gives vacant shards of `plan` to workers of `new_plan`, until both have as many.
void fill_vacant_shards(EpochPlan& plan, const EpochPlan& new_plan, const ClusterView& view) {
  std::vector<Rank> shard_ranks = plan.get_shard_ranks();
  const MemoryLayout layout{plan.full_share_bytes};
  for (Participant worker : new_plan.participants) {
    if (plan.participants.size() >= new_plan.participants.size()) break;
    if (std::ranges::count(plan.participants, worker.node, &Participant::node) > 0) continue;
    const MemoryShare share = layout.get_share(view.nodes.at(worker.node));
    Rank vacant_count = 0;
    Rank end_shard = 0;
    for (; end_shard < plan.shard_count && vacant_count < worker.rank_count; ++end_shard) {
      const bool has_share = plan.get_share({.first_shard = end_shard}) == share;
      vacant_count = shard_ranks[end_shard] == kNoRank && has_share ? vacant_count + 1 : 0;
    }
    if (vacant_count < worker.rank_count) continue;
    worker.first_shard = end_shard - worker.rank_count;
    std::fill_n(shard_ranks.begin() + worker.first_shard, worker.rank_count, 0);
    plan.participants.push_back(worker);
  }
  std::ranges::sort(plan.participants, {}, &Participant::first_shard);
}

std::uint64_t apply_reductions(std::uint64_t bytes, std::uint32_t reduction_count) {
  for (std::uint32_t index = 0; index < reduction_count; ++index) bytes /= kShortageFactor;
  return bytes;
}

std::uint64_t choose_batch_bytes(const EpochPlan& plan, const JobRecord& record, const ClusterView& view) {
  std::uint64_t rank_bytes = UINT64_MAX;
  for (const Participant& participant : plan.participants) {
    const NodeInfo& node = view.nodes.at(participant.node);
    rank_bytes = std::min(rank_bytes, get_thread_memory(node) * node.thread_count / participant.rank_count);
  }
  const std::uint64_t spare_bytes =
      (get_plan_memory(plan, view) - record.specification.memory_bytes) / plan.shard_count;
  const std::uint64_t batch_bytes =
      std::clamp(spare_bytes / 2, rank_bytes / kTightBatchMemoryDivisor, rank_bytes / kBatchMemoryDivisor);
  // Each reduction must take effect, also where the share exceeds what the engine would use.
  return std::max(apply_reductions(std::min(batch_bytes, kMaxBatchBytes), record.memory.reduction_count),
                  kMinBatchBytes);
}

}  // namespace

std::uint64_t get_plan_memory(const EpochPlan& plan, const ClusterView& view) {
  std::uint64_t total_share = 0;
  for (const Participant& participant : plan.participants)
    total_share +=
        std::uint64_t{plan.get_share(participant)} * count_computing_threads(view, participant.node);
  return plan.full_share_bytes / kFullShare * total_share;
}

std::uint64_t get_ample_memory(const JobRecord& record) {
  const JobSpecification& job = record.specification;
  // With the headroom of an automatic count, the survivors of a fault can take over the lost shards.
  const std::uint64_t automatic_bytes = std::max(job.memory_bytes, job.in_memory_bytes) / 2 * 3;
  return std::max({record.get_required_memory(), job.requested_worker_count == 0 ? automatic_bytes : 0,
                   kShortageFactor * record.memory.exhausted_bytes});
}

std::vector<NodeId> sort_by_control_load(const ClusterView& view, std::vector<NodeId> node_ids) {
  std::ranges::stable_sort(node_ids, {}, [&](NodeId node_id) { return get_control_load(view, node_id); });
  return node_ids;
}

std::optional<EpochPlan> plan_epoch(const JobRecord& record, const ClusterView& view,
                                    std::set<NodeId> candidates) {
  std::erase_if(candidates, [&](NodeId node_id) {
    return get_thread_memory(view.nodes.at(node_id)) <= record.memory.insufficient_thread_bytes;
  });
  if (candidates.empty()) return std::nullopt;
  EpochPlan plan = record.plan;
  std::erase_if(plan.participants, [&](const Participant& participant) {
    return !candidates.contains(participant.node) ||
           view.nodes.at(participant.node).incarnation != participant.incarnation;
  });
  EpochPlan new_plan =
      assign_shards(record, view, choose_workers(record, view, {candidates.begin(), candidates.end()}));
  const std::size_t worker_count = new_plan.participants.size();
  if (!plan.participants.empty() &&
      kWorkersPerVacancy * plan.participants.size() <= (kWorkersPerVacancy - 1) * worker_count)
    fill_vacant_shards(plan, new_plan, view);
  const std::uint64_t survivor_bytes = get_plan_memory(plan, view);
  const std::uint64_t new_bytes = get_plan_memory(new_plan, view);
  if (new_bytes < record.get_required_memory()) return std::nullopt;
  const bool new_plan_saves_memory = survivor_bytes < new_bytes || new_plan.shard_count < plan.shard_count;
  const bool lack_memory = survivor_bytes < record.get_required_memory() ||
                           (survivor_bytes <= record.memory.exhausted_bytes && new_plan_saves_memory);
  if (lack_memory || 2 * plan.participants.size() <= worker_count) plan = std::move(new_plan);
  plan.batch_bytes = choose_batch_bytes(plan, record, view);
  return plan;
}

std::uint64_t get_memory_budget(const JobRecord& record, std::uint64_t memory_limit_bytes) {
  return apply_reductions(get_job_memory(memory_limit_bytes), record.memory.reduction_count);
}

std::uint64_t estimate_new_fragment_bytes(const JobRecord& record, const ClusterView& view) {
  const std::size_t usable_count =
      std::max(view.get_healthy_node_ids().size(), record.plan.participants.size());
  return get_fragment_bytes_per_node(record.specification.storage_bytes,
                                     std::max(list_member_ids(view).size(), usable_count), usable_count);
}

std::uint64_t estimate_job_reserve(std::span<const JobRecord* const> jobs, const ClusterView& view) {
  if (jobs.empty()) return 0;
  JobRecord running_sum;
  for (const JobRecord* record : jobs) {
    if (!record->has_epoch()) continue;
    running_sum.specification.storage_bytes += record->specification.storage_bytes;
    running_sum.specification.extra_storage_bytes += record->specification.extra_storage_bytes;
    running_sum.specification.scratch_bytes += record->specification.scratch_bytes;
  }
  std::vector<const JobRecord*> records(jobs.begin(), jobs.end());
  records.push_back(&running_sum);
  const JobRecord* largest = jobs[0];
  std::uint64_t max_bytes = 0;
  std::uint64_t max_scratch_bytes = 0;
  for (const JobRecord* record : records) {
    const JobSpecification& job = record->specification;
    if (job.storage_bytes > largest->specification.storage_bytes) largest = record;
    max_bytes = std::max(max_bytes, job.storage_bytes + job.extra_storage_bytes);
    max_scratch_bytes = std::max(max_scratch_bytes, job.scratch_bytes);
  }
  // As in DiskDemand, the extra segments share their space with the slack for an outage.
  const std::size_t node_count = list_member_ids(view).size();
  return std::max(
      estimate_new_fragment_bytes(*largest, view) + max_scratch_bytes / view.get_healthy_node_ids().size(),
      get_fragment_bytes_per_node(max_bytes, node_count, node_count) + max_scratch_bytes / node_count);
}

std::size_t get_preferred_worker_count(const JobSpecification& job, unsigned threads_per_node) {
  if (job.requested_worker_count > 0) return job.requested_worker_count;
  const std::uint64_t single_node_load = job.get_transition_count() / threads_per_node;
  if (single_node_load <= kSingleNodeTransitionsPerThread) return 1;
  const double latency_limit =
      std::sqrt(static_cast<double>(single_node_load) / kTransitionsPerSquaredNodeCount);
  return std::min(single_node_load / kDistributedTransitionsPerThread,
                  static_cast<std::uint64_t>(latency_limit));
}

}  // namespace dfamin
