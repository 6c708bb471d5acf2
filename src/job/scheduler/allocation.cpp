#include "job/scheduler/allocation.h"

#include "job/scheduler/planning.h"

namespace dfamin {
namespace {

constexpr std::size_t kMinNodeCountForReserve = 8;
constexpr std::size_t kNodesPerReservedNode = 100;

/// A job grows only by at least this share of its new workers.
constexpr double kMinGrowthShare = 0.1;
/// A restart costs at most the time to the first commit. An epoch grows only once it has lasted this multiple
/// of that time, which bounds the loss if the job ends or must shrink right afterwards.
constexpr double kMinRestartCostFactor = 3;
constexpr double kMinSecondsBeforeGrowth = 5;

bool lacks_workers(const EpochPlan& plan, const EpochPlan& larger_plan) {
  return static_cast<double>(plan.participants.size()) <=
         (1 - kMinGrowthShare) * static_cast<double>(larger_plan.participants.size()) + 1e-9;
}

}  // namespace

std::size_t count_reserved_nodes(const ClusterView& view) {
  const std::size_t member_count = list_member_ids(view).size();
  if (member_count < kMinNodeCountForReserve) return 0;
  return std::max<std::size_t>(1, member_count / kNodesPerReservedNode);
}

std::set<NodeId> select_free_nodes(const JobSnapshot& snapshot, JobId job_id, std::set<NodeId> node_ids) {
  for (const auto& [name, job] : snapshot.jobs) {
    if (job->id == job_id) continue;
    for (const Participant& participant : job->record.plan.participants) node_ids.erase(participant.node);
  }
  return node_ids;
}

NodeDemand::NodeDemand(const SchedulingState& state, Job job)
    : state_(state),
      job_(std::move(job)),
      candidates_(select_candidates(job_.record, state.view, state.eligible_nodes, state.probes)) {
  const JobRecord record{.specification = job_.record.specification, .memory = job_.record.memory};
  std::optional<EpochPlan> plan = plan_epoch(record, state.view, candidates_);
  if (!plan) return;
  const std::uint64_t ample_bytes =
      std::max(record.get_required_memory(), record.specification.in_memory_bytes);
  const bool had_shortage = record.memory.exhausted_bytes > 0;
  if (const std::size_t count = count_reserved_nodes(state.view);
      count > 0 && plan->participants.size() > 1) {
    const std::set<NodeId> node_ids =
        drop_reserve(std::vector(candidates_.begin(), candidates_.end()), count);
    std::optional<EpochPlan> smaller_plan = plan_epoch(record, state.view, node_ids);
    const std::uint64_t bytes = get_plan_memory(*plan, state.view);
    const std::uint64_t needed_bytes = had_shortage ? bytes : bytes >= ample_bytes ? ample_bytes : 0;
    if (smaller_plan && get_plan_memory(*smaller_plan, state.view) >= needed_bytes &&
        record.specification.requested_worker_count <= node_ids.size()) {
      plan = std::move(smaller_plan);
      reserved_count_ = count;
    }
  }
  worker_count_ = plan->participants.size();
  // With less, a job that needs scratch files would write more of them than its admission has counted.
  min_memory_bytes_ =
      std::min(get_plan_memory(*plan, state.view), had_shortage ? get_ample_memory(record) : ample_bytes);
}

std::vector<NodeId> NodeDemand::list_free_nodes() const {
  const std::set<NodeId> node_ids = select_free_nodes(state_.snapshot, job_.id, candidates_);
  return {node_ids.begin(), node_ids.end()};
}

std::optional<EpochPlan> NodeDemand::plan_on_nodes(std::span<const NodeId> node_ids) const {
  std::size_t missing_count = reserved_count_;
  for (const auto& [name, job] : state_.snapshot.jobs) {
    const std::vector<Participant>& participants = job->record.plan.participants;
    if (missing_count > 0 && job->id != job_.id && participants.size() == 1 &&
        can_use_node(participants[0].node) && std::ranges::count(node_ids, participants[0].node) == 0)
      --missing_count;
  }
  return plan_epoch(job_.record, state_.view, drop_reserve(node_ids, missing_count));
}

bool NodeDemand::is_enough_to_start(const EpochPlan& plan) const {
  const std::size_t requested_count = job_.record.specification.requested_worker_count;
  return is_enough_to_continue(plan) && plan.participants.size() >= std::min(requested_count, worker_count_);
}

bool NodeDemand::is_enough_to_continue(const EpochPlan& plan) const {
  return 2 * plan.participants.size() >= worker_count_ &&
         get_plan_memory(plan, state_.view) >= min_memory_bytes_;
}

/// The reserve has the nodes that a job would choose last, but none of the job's own workers.
std::set<NodeId> NodeDemand::drop_reserve(std::span<const NodeId> node_ids, std::size_t count) const {
  std::set<NodeId> remaining(node_ids.begin(), node_ids.end());
  if (count == 0) return remaining;
  const std::vector<NodeId> ordered = sort_by_control_load(state_.view, {remaining.begin(), remaining.end()});
  // The constructor, which has not set `worker_count_` yet, plans without the job's epoch.
  const std::vector<NodeId> own_nodes =
      fits_cluster() ? job_.record.plan.get_node_ids() : std::vector<NodeId>{};
  for (auto node_id = ordered.rbegin(); node_id != ordered.rend() && count > 0; ++node_id) {
    if (std::ranges::count(own_nodes, *node_id) == 0) count -= remaining.erase(*node_id);
  }
  return remaining;
}

bool fit_disks_together(const SchedulingState& state, std::span<const Job* const> jobs) {
  if (jobs.size() <= 1) return true;
  DiskDemand demand;
  for (const Job* job : jobs) {
    const JobSpecification& specification = job->record.specification;
    demand.stored_bytes += specification.storage_bytes;
    demand.extra_stored_bytes += specification.extra_storage_bytes;
    demand.scratch_bytes += specification.scratch_bytes;
  }
  // No node stores more than a whole copy, and this test costs far less than the exact one.
  const std::uint64_t total_bytes = demand.stored_bytes + demand.extra_stored_bytes + demand.scratch_bytes;
  return total_bytes <= std::ranges::min(state.free_disk_bytes) ||
         demand.fits_disks(std::max(list_member_ids(state.view).size(), state.free_disk_bytes.size()),
                           state.free_disk_bytes);
}

std::optional<EpochPlan> plan_recovery(const SchedulingState& state, const Job& job) {
  const NodeDemand demand(state, job);
  if (!demand.fits_cluster()) return std::nullopt;
  const std::vector<NodeId> node_ids = demand.list_free_nodes();
  if (std::optional<EpochPlan> plan = demand.plan_on_nodes(node_ids)) return plan;
  return plan_epoch(job.record, state.view, {node_ids.begin(), node_ids.end()});
}

std::optional<EpochPlan> plan_growth(const SchedulingState& state, const Job& job) {
  const EpochAge age = state.get_epoch_age(job);
  if (!age.has_lasted(kMinSecondsBeforeGrowth, kMinRestartCostFactor)) return std::nullopt;
  const NodeDemand demand(state, job);
  if (!demand.fits_cluster()) return std::nullopt;
  const std::vector<NodeId> node_ids = demand.list_free_nodes();
  Job unplanned_job = job;
  unplanned_job.record.plan = {};
  std::optional<EpochPlan> new_plan = NodeDemand(state, std::move(unplanned_job)).plan_on_nodes(node_ids);
  if (!new_plan || !lacks_workers(job.record.plan, *new_plan)) return std::nullopt;
  const double saved_share = 1 - static_cast<double>(job.record.plan.participants.size()) /
                                     static_cast<double>(new_plan->participants.size());
  // The rest of the job is taken to be as long as the epoch so far, unless its estimate is shorter.
  if (!age.has_lasted(0, 1 / saved_share) || age.ends_before_payoff(saved_share, age.first_commit_seconds))
    return std::nullopt;
  // If the new workers fit into vacant shards, the others keep their rows.
  std::optional<EpochPlan> plan = demand.plan_on_nodes(node_ids);
  return plan && !lacks_workers(*plan, *new_plan) ? plan : new_plan;
}

}  // namespace dfamin
