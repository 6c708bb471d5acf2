#include "job/scheduler/decisions.h"

#include <fmt/format.h>

#include <cmath>

#include "base/units.h"
#include "job/scheduler/planning.h"

namespace dfamin {
namespace {

constexpr double kJoinPauseSeconds = 2;
constexpr std::size_t kMinHealthyPerRegisteringNode = 10;

constexpr std::string_view kPreemptionCausePrefix = "interrupted by job";

constexpr double kMaxErrorRetrySeconds = 15;
/// An error that is no outage and recurs this often at one checkpoint would recur for ever.
constexpr int kMaxInternalErrorCount = 5;

constexpr std::uint32_t kMaxBatchReductionCount = 3;
/// Beyond this count, the job itself probably causes the loss of its workers.
constexpr int kMaxRecoveriesWithoutCommit = 8;

/// A segment that was missing once may be of an epoch's uncommitted work, or have been moving between nodes.
constexpr int kMaxLostSegmentCount = 2;

constexpr double kOomKillRetryFactor = 4;
constexpr double kMaxRetrySeconds = 60;

void pause_job(FaultResponse& response, const std::string& reason, const std::string& cause, double seconds,
               double now, double unix_time) {
  response.retry.retry_time = now + seconds;
  response.record.stall_job(reason, cause, unix_time + seconds);
}

void ask_for_more_memory(MemoryHistory& memory, std::uint64_t exhausted_bytes) {
  memory.exhausted_bytes = exhausted_bytes;
  memory.reduction_count = std::min(memory.reduction_count + 1, kMaxBatchReductionCount);
  memory.transfer_mode = std::max(memory.transfer_mode, TransferMode::kSerial);
}

/// Includes the retired nodes: one may return without having been replaced, so no job fails for its absence.
std::vector<NodeId> list_unremoved_ids(const ClusterView& view) {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : view.nodes) {
    if (!node.removed) node_ids.push_back(node_id);
  }
  return node_ids;
}

/// Returns the usable memory of the cluster's nodes, healthy or not, whose threads have over `thread_bytes`.
std::uint64_t get_memory_of_larger_nodes(const ClusterView& view, std::uint64_t thread_bytes) {
  std::vector<NodeId> node_ids = list_unremoved_ids(view);
  std::erase_if(node_ids,
                [&](NodeId node_id) { return get_thread_memory(view.nodes.at(node_id)) <= thread_bytes; });
  return get_usable_memory(view, node_ids);
}

/// Applies the first remedy that is left.
void respond_to_shortage(JobRecord& record, const Fault& fault, const ClusterView& view) {
  MemoryHistory& memory = record.memory;
  const bool had_smallest_batches = memory.reduction_count == kMaxBatchReductionCount;
  ask_for_more_memory(memory, get_plan_memory(record.plan, view));
  if (!had_smallest_batches) return;
  if (std::exchange(memory.transfer_mode, TransferMode::kPaused) != TransferMode::kPaused ||
      fault.kind == FaultKind::kMemoryContention)
    return;
  // A rank has buffers that do not shrink with its share.
  const std::uint64_t thread_bytes = get_thread_memory(view.nodes.at(fault.reporter));
  if (get_memory_of_larger_nodes(view, thread_bytes + thread_bytes / kFullShare) >=
      record.specification.memory_bytes) {
    memory.insufficient_thread_bytes = thread_bytes;
    memory.required_bytes = 0;
    return;
  }
  memory.required_bytes = memory.exhausted_bytes + 1;
}

bool fits_healthy_nodes(const JobRecord& record, const ClusterView& view) {
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  return plan_epoch(record, view, {node_ids.begin(), node_ids.end()}).has_value();
}

bool has_failed_probe(const Probes& probes, NodeId node_id, std::uint64_t incarnation) {
  const auto probe = probes.find(node_id);
  if (probe == probes.end()) return false;
  const std::optional<WorkerReport>& report = probe->second;
  return !report || report->incarnation != incarnation || report->is_draining;
}

/// Returns the time that a job which has run before has been back in the queue.
double get_requeued_seconds(const Job& job, double unix_time) {
  if (job.record.started_at == 0 || job.record.state != JobState::kQueued) return 0;
  return std::max(0.0, unix_time - job.get_last_activity_time());
}

/// The record has them, because a job that kills its workers may kill the coordinator too.
int count_recoveries_since_commit(const Job& job, std::string_view cause_prefix = {}) {
  const std::vector<Recovery>& recoveries = job.record.recoveries;
  const auto precedes_commit = [&](const Recovery& recovery) {
    return recovery.time <= job.progress.committed_at ||
           recovery.resumed_from_round != job.progress.get_resume_checkpoint().round;
  };
  return std::count_if(recoveries.rbegin(),
                       std::find_if(recoveries.rbegin(), recoveries.rend(), precedes_commit),
                       [&](const Recovery& recovery) {
                         return recovery.cause.starts_with(cause_prefix) &&
                                !recovery.cause.starts_with(kPreemptionCausePrefix);
                       });
}

}  // namespace

StartupState advance_startup(StartupState state, const ClusterView& view, double now) {
  if (state.has_started) return state;
  const std::size_t healthy_count = view.get_healthy_node_ids().size();
  if (healthy_count == 0 || healthy_count > state.peak_healthy_node_count) state.last_join_time = now;
  // A few registering nodes may have failed since the rebuild, and a job can grow onto them later.
  const bool have_joins_ended =
      now > state.last_join_time + kJoinPauseSeconds &&
      view.count_registering_nodes() * kMinHealthyPerRegisteringNode <= healthy_count;
  return {std::max(state.peak_healthy_node_count, healthy_count), state.last_join_time,
          healthy_count > 0 && (view.are_all_nodes_alive() || have_joins_ended)};
}

RetryStates update_retry_states(const JobSnapshot& snapshot, const RetryStates& retries, double now,
                                double unix_time) {
  RetryStates states;
  for (const auto& [name, job] : snapshot.jobs) {
    if (job->record.state != JobState::kRunning && job->record.state != JobState::kStalled) continue;
    // The limit is for a clock that differs from that of the previous coordinator.
    const double seconds = std::clamp(job->record.retry_at - unix_time, 0.0, kMaxRetrySeconds);
    states[job->id] =
        retries.contains(job->id) ? retries.at(job->id) : RetryState{.retry_time = now + seconds};
  }
  return states;
}

std::string describe_interruption(const std::string& name) {
  return fmt::format("{} {}, which is ahead in the queue", kPreemptionCausePrefix, name);
}

JobRecord requeue_job(JobRecord record, const std::string& cause) {
  record.stall_job(cause, cause);
  record.state = JobState::kQueued;
  return record;
}

std::optional<JobRecord> review_stalled_job(const JobRecord& record, const RetryState& retry,
                                            const ClusterView& view, double now) {
  if (retry.retry_time > now) return std::nullopt;
  JobRecord reviewed = record;
  reviewed.is_requeued = fits_healthy_nodes(record, view);
  if (!reviewed.is_requeued) reviewed.reason = describe_missing_memory(record, view);
  if (reviewed.is_requeued == record.is_requeued && reviewed.reason == record.reason) return std::nullopt;
  return reviewed;
}

FaultResponse respond_to_fault(const Job& job, RetryState retry, const Fault& fault, const ClusterView& view,
                               double now, double unix_time) {
  const SegmentRef checkpoint = job.progress.get_resume_checkpoint().segment;
  const bool has_discarded =
      retry.counted_epoch != job.revision && retry.lost_segment_count >= kMaxLostSegmentCount;
  if (retry.checkpoint != checkpoint || has_discarded) retry = {checkpoint};
  // A node discards its damaged files, so only its second report shows a lasting cause.
  const bool is_error =
      fault.kind == FaultKind::kTransientError || fault.kind == FaultKind::kInternalError ||
      fault.kind == FaultKind::kRefusedScratch ||
      (fault.kind == FaultKind::kDamagedScratch &&
       retry.damaged_scratch_epochs.try_emplace(fault.reporter, job.revision).first->second != job.revision);
  if (std::exchange(retry.counted_epoch, job.revision) != job.revision) {
    if (fault.kind == FaultKind::kInternalError) ++retry.internal_error_count;
    if (fault.kind == FaultKind::kLostSegment) ++retry.lost_segment_count;
    if (is_error) ++retry.error_count;
  }

  FaultResponse response{job.record, retry};
  if (fault.kind == FaultKind::kRefusedScratch)
    ask_for_more_memory(response.record.memory, get_plan_memory(job.record.plan, view));
  if (fault.kind == FaultKind::kMemoryShortage || fault.kind == FaultKind::kMemoryContention) {
    respond_to_shortage(response.record, fault, view);
    response.retry.shortage_expiry_time = now + kShortageExpirySeconds;
    if (!fits_healthy_nodes(response.record, view)) {
      response.retry.error_count = std::max(retry.error_count, kMinStalledErrorCount);
      pause_job(response, "", fault.cause, 0, now, unix_time);
      response.record.reason = describe_missing_memory(response.record, view);
    }
  } else if (const int count = count_recoveries_since_commit(job);
             fault.kind == FaultKind::kLost && count >= kMaxRecoveriesWithoutCommit) {
    // Only the same loss again and again justifies a long pause, which would outlast unrelated faults.
    const int doubling_count =
        std::max(0, count_recoveries_since_commit(job, fault.cause) - kMaxRecoveriesWithoutCommit);
    response.retry.error_count = std::max(retry.error_count, kMinStalledErrorCount);
    pause_job(response,
              fmt::format("{}, after {} recoveries without a commit: check what stops the job's workers, "
                          "such as an out-of-memory killer",
                          fault.cause, count),
              fault.cause, std::min(std::ldexp(1.0, doubling_count), kMaxRetrySeconds), now, unix_time);
  } else if (fault.kind == FaultKind::kLostSegment && retry.lost_segment_count >= kMaxLostSegmentCount) {
    response.record.stall_job(fault.cause, fault.cause);
    response.retry = {.checkpoint = checkpoint,
                      .lost_segment_count = retry.lost_segment_count,
                      .counted_epoch = job.revision};
    response.discards_checkpoint = true;
  } else if (retry.internal_error_count >= kMaxInternalErrorCount) {
    response.record.end_job(JobState::kFailed, fault.cause);
  } else if (is_error && retry.error_count >= kMinStalledErrorCount) {
    pause_job(response, fault.cause, fault.cause,
              std::min(std::ldexp(0.5, retry.error_count), kMaxErrorRetrySeconds), now, unix_time);
  }
  return response;
}

Job discard_lost_checkpoint(Job job) {
  const CheckpointRef lost = job.progress.get_resume_checkpoint();
  std::vector<CheckpointRef> fallbacks = job.progress.fallback_checkpoints;
  std::erase_if(fallbacks, [&](const CheckpointRef& fallback) { return fallback.segment == lost.segment; });
  // A fallback can name a lost segment that only a later phase reads, and so pass it on to new checkpoints.
  if (job.progress.has_fallen_back && job.progress.checkpoint.size != 0) fallbacks.clear();
  JobSpecification& input = job.record.specification;
  const bool is_grouped = input.has_shards() && !input.needs_grouping();
  if (is_grouped) {
    // The lost segment may be one of the grouped rows, which every checkpoint needs.
    input.discard_grouping();
    fallbacks.clear();
  }
  if (job.progress.checkpoint.size != 0 || is_grouped) ++job.record.attempt;
  job.progress = job.progress.make_next_attempt();
  job.progress.has_fallen_back = !fallbacks.empty();
  job.progress.fallback_checkpoints = std::move(fallbacks);
  job.record.correct_recoveries(lost.round, job.progress.get_resume_checkpoint().round);
  return job;
}

std::optional<FaultResponse> respond_to_oom_kill(const Job& job, RetryState retry, const Probes& probes,
                                                 std::uint64_t plan_bytes, double now, double unix_time) {
  FaultResponse response{job.record, std::move(retry)};
  MemoryHistory& memory = response.record.memory;
  std::string cause;
  for (const auto& [node_id, report] : probes) {
    const OomKill kill = report ? report->oom_kill.value_or(OomKill{}) : OomKill{};
    if (kill.job_id != job.id || kill.epoch <= memory.oom_kill_epoch) continue;
    memory.oom_kill_epoch = kill.epoch;
    cause = fmt::format("the kernel killed node {} for lack of memory", node_id);
  }
  if (cause.empty()) return std::nullopt;
  ask_for_more_memory(memory, plan_bytes);
  const double seconds = std::min(std::pow(kOomKillRetryFactor, memory.oom_kill_count++), kMaxRetrySeconds);
  pause_job(
      response,
      fmt::format("{}: lower its memory_limit_mib; the job pauses for {}", cause, format_duration(seconds)),
      cause, seconds, now, unix_time);
  return response;
}

std::set<NodeId> select_candidates(const JobRecord& job, const ClusterView& view,
                                   std::set<NodeId> eligible_nodes, const Probes& probes) {
  std::set<NodeId> reachable_nodes;
  for (const NodeId node_id : view.get_healthy_node_ids()) {
    const auto probe = probes.find(node_id);
    const bool is_probed = probe != probes.end();
    const bool is_reachable = !has_failed_probe(probes, node_id, view.nodes.at(node_id).incarnation);
    if (is_reachable) reachable_nodes.insert(node_id);
    if (!is_reachable || (is_probed && probe->second->declines_work)) eligible_nodes.erase(node_id);
  }
  return plan_epoch(job, view, eligible_nodes) ? eligible_nodes : reachable_nodes;
}

bool can_run_without(const JobRecord& job, const ClusterView& view, std::set<NodeId> eligible_nodes,
                     const Probes& probes, std::span<const NodeId> suspects) {
  for (const NodeId node_id : suspects) eligible_nodes.erase(node_id);
  for (const auto& [node_id, report] : probes) {
    if (report && report->declines_work) eligible_nodes.erase(node_id);
  }
  return plan_epoch(job, view, eligible_nodes).has_value();
}

std::vector<NodeId> select_avoided_nodes(const JobRecord& job, const ClusterView& view,
                                         const std::set<NodeId>& eligible_nodes, const Probes& probes,
                                         std::vector<NodeId> outliers) {
  const std::size_t healthy_count = view.get_healthy_node_ids().size();
  const std::size_t min_eligible_count = healthy_count - healthy_count / kNodesPerOutlier;
  while (!outliers.empty() && (eligible_nodes.size() < min_eligible_count + outliers.size() ||
                               !can_run_without(job, view, eligible_nodes, probes, outliers)))
    outliers.pop_back();
  return outliers;
}

std::vector<NodeId> list_excluded_nodes(const Job& job, const EpochPlan& plan, const ClusterView& view,
                                        const std::set<NodeId>& eligible_nodes, const Probes& probes) {
  std::set<NodeId> node_ids(job.record.excluded_nodes.begin(), job.record.excluded_nodes.end());
  for (const NodeId node_id :
       job.record.has_epoch() ? job.record.plan.get_node_ids() : job.progress.usage.workers)
    node_ids.insert(node_id);
  for (const NodeId node_id : view.get_healthy_node_ids()) node_ids.insert(node_id);
  for (const NodeId node_id : eligible_nodes) {
    if (!probes.contains(node_id) || probes.at(node_id)) node_ids.erase(node_id);
  }
  for (const NodeId node_id : plan.get_node_ids()) node_ids.erase(node_id);
  return {node_ids.begin(), node_ids.end()};
}

std::string describe_lost_workers(const EpochPlan& plan, const ClusterView& view, const Probes& probes) {
  std::vector<NodeId> node_ids;
  for (const Participant& participant : plan.participants) {
    if (!view.is_healthy(participant.node) ||
        has_failed_probe(probes, participant.node, participant.incarnation))
      node_ids.push_back(participant.node);
  }
  std::ranges::sort(node_ids);
  return node_ids.size() < 2 ? "" : fmt::format("; in all, {} were lost", describe_nodes(node_ids));
}

JobRecord make_cancelled_record(const Job& job) {
  JobRecord record = job.record;
  record.end_job(JobState::kCancelled);
  record.requeued_seconds += get_requeued_seconds(job, record.finished_at);
  return record;
}

JobRecord begin_epoch(const Job& job, EpochPlan plan, const RetryState& retry,
                      const std::string& interruption, double unix_time) {
  JobRecord record = job.record;
  record.plan = std::move(plan);
  record.plan.latest_save_number = job.progress.latest_save_number;
  record.plan.has_progress = job.progress_revision != 0;
  record.interruption.clear();
  record.retry_at = 0;
  if (record.started_at == 0) record.started_at = unix_time;
  record.requeued_seconds += get_requeued_seconds(job, unix_time);
  // A job that stalled on errors stays stalled until the new epoch commits.
  if (std::exchange(record.is_requeued, false) || record.state != JobState::kStalled ||
      retry.error_count < kMinStalledErrorCount) {
    record.state = JobState::kRunning;
    record.reason.clear();
  }
  if (!interruption.empty()) {
    record.add_recovery({job.progress.get_resume_checkpoint().round,
                         std::string(get_phase_name(job.progress.current.phase)), interruption, unix_time});
  }
  return record;
}

void expire_shortages(JobRecord& job, const RetryState& retry, const ClusterView& view, double now) {
  MemoryHistory& memory = job.memory;
  if (!fits_healthy_nodes(job, view)) {
    if (now >= retry.shortage_expiry_time) memory.required_bytes = memory.insufficient_thread_bytes = 0;
  } else if (memory.required_bytes > memory.exhausted_bytes) {
    memory.reduction_count = 0;
    memory.transfer_mode = TransferMode::kConcurrent;
  }
}

bool exceeds_cluster_memory(const JobRecord& job, const ClusterView& view) {
  return job.state == JobState::kStalled && !job.has_epoch() &&
         view.get_healthy_node_ids() == list_unremoved_ids(view) && !fits_healthy_nodes(job, view);
}

std::optional<JobRecord> stall_for_memory(const Job& job, const std::string& interruption,
                                          const ClusterView& view) {
  JobRecord record = job.record;
  record.stall_job("", interruption, record.retry_at);
  record.reason = describe_missing_memory(record, view);
  if (job.get_state() == JobState::kStalled && job.record.reason == record.reason && !job.record.has_epoch())
    return std::nullopt;
  return record;
}

std::string describe_missing_memory(const JobRecord& job, const ClusterView& view) {
  if (view.count_registering_nodes() > 0 && !exceeds_cluster_memory(job, view))
    return "waiting for nodes that register with the rebuilt etcd";
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  if (exceeds_cluster_memory(job, view) && job.memory.required_bytes > 0) {
    return truncate_message(
        fmt::format("job does not fit: it needs more than the cluster's {} of usable memory, and resumes "
                    "when memory is added; {}",
                    format_bytes(job.memory.exhausted_bytes), job.interruption));
  }
  if (exceeds_cluster_memory(job, view)) {
    return fmt::format(
        "job does not fit: it needs {} of memory, more than the cluster's {} of usable memory, and resumes "
        "when memory is added",
        format_bytes(job.get_required_memory()), format_bytes(get_usable_memory(view, node_ids)));
  }
  return fmt::format(
      "waiting for nodes: the job needs {}{} of memory on reachable nodes, and the {} healthy ones have {}",
      job.memory.required_bytes > 0 ? "more than " : "", format_bytes(job.get_required_memory()),
      node_ids.size(), format_bytes(get_usable_memory(view, node_ids)));
}

}  // namespace dfamin
