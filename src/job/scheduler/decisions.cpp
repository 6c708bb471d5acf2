#include "job/scheduler/decisions.h"

#include <fmt/format.h>

#include <cmath>

#include "base/units.h"
#include "job/scheduler/planning.h"

namespace dfamin {
namespace {

constexpr double kJoinPauseSeconds = 2;

/// The retries of a stalled job leave a job of lower priority this long to make progress.
constexpr double kMinEpochSecondsBeforeRetry = 60;

constexpr double kMaxErrorRetrySeconds = 15;
/// An error that is no outage and recurs this often at one checkpoint would recur for ever.
constexpr int kMaxInternalErrorCount = 5;

constexpr std::uint32_t kMaxBatchReductionCount = 3;

/// Nodes that fail together can cause this many recoveries from one checkpoint.
constexpr std::uint32_t kToleratedLossCount = 3;
constexpr double kLossRetryFactor = 4;
constexpr double kMaxLossRetrySeconds = 3600;
/// A job may have got the previous coordinator killed too. But an operator may have restarted the nodes with
/// a lower limit, and should not wait for long.
constexpr double kMaxInheritedRetrySeconds = 300;

double get_loss_retry_seconds(const MemoryHistory& history) {
  if (history.loss_count <= kToleratedLossCount) return 0;
  return std::min(std::pow(kLossRetryFactor, history.loss_count - kToleratedLossCount), kMaxLossRetrySeconds);
}

void ask_for_more_memory(JobRecord& record, const ClusterView& view) {
  record.memory.exhausted_bytes = get_usable_memory(view, record.plan.get_node_ids());
  record.memory.reduction_count = std::min(record.memory.reduction_count + 1, kMaxBatchReductionCount);
}

void respond_to_shortage(JobRecord& record, const Fault& fault, const ClusterView& view) {
  const bool had_smallest_batches = record.memory.reduction_count == kMaxBatchReductionCount;
  ask_for_more_memory(record, view);
  if (!had_smallest_batches) return;
  record.memory.required_bytes = record.memory.exhausted_bytes + 1;
  const std::vector<NodeId> workers = record.plan.get_node_ids();
  const bool had_all_nodes = std::ranges::all_of(view.nodes, [&](const auto& entry) {
    return entry.second.removed || std::ranges::count(workers, entry.first) > 0;
  });
  if (!had_all_nodes) return;
  record.end_job(JobState::kFailed,
                 fmt::format("job does not fit: it needs more than the cluster's {} of usable memory; {}",
                             format_bytes(record.memory.exhausted_bytes), fault.cause));
}

/// Returns the seconds for which the job stalls.
double respond_to_loss(JobRecord& record, const Fault& fault, const ClusterView& view) {
  const std::uint32_t loss_count = ++record.memory.loss_count;
  const double seconds = get_loss_retry_seconds(record.memory);
  if (seconds == 0) return 0;
  ask_for_more_memory(record, view);
  record.stall_job(
      fmt::format("lost nodes {} times without progress, and pauses for {}; if they were killed for "
                  "lack of memory, lower their memory_limit_mib: {}",
                  loss_count, format_duration(seconds), fault.cause),
      fault.cause);
  return seconds;
}

}  // namespace

StartupState advance_startup(StartupState state, const ClusterView& view, double now) {
  if (state.has_started) return state;
  const std::size_t healthy_count = view.get_healthy_node_ids().size();
  if (healthy_count == 0 || healthy_count > state.peak_healthy_node_count) state.last_join_time = now;
  const bool is_complete = std::ranges::all_of(
      view.nodes, [](const auto& entry) { return entry.second.alive || entry.second.removed; });
  return {std::max(state.peak_healthy_node_count, healthy_count), state.last_join_time,
          healthy_count > 0 && (is_complete || now > state.last_join_time + kJoinPauseSeconds)};
}

RetryStates update_retry_states(const JobSnapshot& snapshot, const RetryStates& retries, double now) {
  RetryStates states;
  for (const auto& [name, job] : snapshot.jobs) {
    const double seconds =
        job->record.state == JobState::kStalled ? get_loss_retry_seconds(job->record.memory) : 0;
    states[job->id] = retries.contains(job->id)
                          ? retries.at(job->id)
                          : RetryState{.retry_time = now + std::min(seconds, kMaxInheritedRetrySeconds)};
  }
  return states;
}

const Job* select_next_job(const JobSnapshot& snapshot, const RetryStates& retries, double now) {
  // A job that keeps stalling goes last, or two of them could take turns for ever.
  std::map<std::tuple<double, std::pair<std::int64_t, Revision>, JobId>, const Job*> runnable_jobs;
  for (const auto& [name, job] : snapshot.jobs) {
    const RetryState retry = retries.contains(job->id) ? retries.at(job->id) : RetryState{};
    if (!job->record.is_waiting() || retry.retry_time > now) continue;
    runnable_jobs[{retry.error_count > 0 ? retry.retry_time : 0, job->record.specification.get_queue_key(),
                   job->id}] = job.get();
  }
  return runnable_jobs.empty() ? nullptr : runnable_jobs.begin()->second;
}

const Job* select_preempting_job(const JobSnapshot& snapshot, const RetryStates& retries,
                                 const Job& running_job, double epoch_seconds, const ClusterView& view,
                                 const std::set<NodeId>& eligible_nodes, double now) {
  JobSnapshot urgent_jobs;
  for (const auto& [name, job] : snapshot.jobs) {
    const JobRecord& record = job->record;
    if (record.is_waiting() && record.specification.priority > running_job.record.specification.priority &&
        (record.state == JobState::kQueued || epoch_seconds >= kMinEpochSecondsBeforeRetry) &&
        plan_epoch(record, view, eligible_nodes)) {
      urgent_jobs.jobs[name] = job;
    }
  }
  return select_next_job(urgent_jobs, retries, now);
}

JobRecord requeue_job(JobRecord record, const std::string& preempting_job_name) {
  const std::string cause =
      fmt::format("interrupted by job {}, which has a higher priority", preempting_job_name);
  record.stall_job(cause, cause);
  record.state = JobState::kQueued;
  return record;
}

FaultResponse respond_to_fault(const Job& job, RetryState retry, const Fault& fault, const ClusterView& view,
                               double now) {
  JobRecord record = job.record;
  if (retry.checkpoint != job.progress.checkpoint) retry = {job.progress.checkpoint};
  if (std::exchange(record.memory.loss_checkpoint, job.progress.checkpoint) != job.progress.checkpoint)
    record.memory.loss_count = 0;
  if (fault.kind == FaultKind::kInternalError) ++retry.internal_error_count;
  const bool is_error = fault.kind == FaultKind::kTransientError || fault.kind == FaultKind::kInternalError;
  if (fault.kind == FaultKind::kMemoryShortage) {
    respond_to_shortage(record, fault, view);
  } else if (fault.kind == FaultKind::kLost) {
    retry.retry_time = now + respond_to_loss(record, fault, view);
  } else if (retry.internal_error_count >= kMaxInternalErrorCount) {
    record.end_job(JobState::kFailed, fault.cause);
  } else if (is_error && ++retry.error_count > 1) {
    retry.retry_time = now + std::min(std::ldexp(0.5, retry.error_count), kMaxErrorRetrySeconds);
    record.stall_job(fault.cause, fault.cause);
  }
  return {record, retry};
}

std::set<NodeId> select_candidates(const JobRecord& job, const ClusterView& view,
                                   std::set<NodeId> eligible_nodes, const Probes& probes) {
  std::set<NodeId> reachable_nodes;
  for (const NodeId node_id : view.get_healthy_node_ids()) {
    const auto probe = probes.find(node_id);
    const bool is_probed = probe != probes.end();
    const bool is_reachable =
        !is_probed || (probe->second && probe->second->incarnation == view.nodes.at(node_id).incarnation);
    if (is_reachable) reachable_nodes.insert(node_id);
    if (!is_reachable || (is_probed && probe->second->declines_work)) eligible_nodes.erase(node_id);
  }
  return plan_epoch(job, view, eligible_nodes) ? eligible_nodes : reachable_nodes;
}

std::vector<NodeId> list_excluded_nodes(const Job& job, const EpochPlan& plan, const ClusterView& view,
                                        const std::set<NodeId>& eligible_nodes) {
  std::set<NodeId> node_ids(job.record.excluded_nodes.begin(), job.record.excluded_nodes.end());
  for (const NodeId node_id :
       job.record.has_epoch() ? job.record.plan.get_node_ids() : job.progress.usage.workers)
    node_ids.insert(node_id);
  for (const NodeId node_id : view.get_healthy_node_ids()) node_ids.insert(node_id);
  for (const NodeId node_id : eligible_nodes) node_ids.erase(node_id);
  for (const NodeId node_id : plan.get_node_ids()) node_ids.erase(node_id);
  return {node_ids.begin(), node_ids.end()};
}

JobRecord begin_epoch(const Job& job, EpochPlan plan, const RetryState& retry,
                      const std::string& interruption, double unix_time) {
  JobRecord record = job.record;
  record.plan = std::move(plan);
  record.interruption.clear();
  if (record.started_at == 0) {
    record.started_at = unix_time;
  } else if (record.state == JobState::kQueued) {
    record.requeued_seconds += std::max(0.0, unix_time - job.get_last_activity_time());
  }
  if (retry.error_count < 2) {  // Otherwise it stays stalled until the new epoch commits.
    record.state = JobState::kRunning;
    record.reason.clear();
  }
  if (!interruption.empty()) {
    record.add_recovery({job.progress.committed_round,
                         std::string(get_phase_name(job.progress.current.phase)), interruption, unix_time});
  }
  return record;
}

std::string describe_missing_memory(const JobRecord& job, const ClusterView& view) {
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  return fmt::format(
      "waiting for nodes: the job needs {}{} of memory on reachable nodes, and the {} healthy ones have {}",
      job.memory.required_bytes > 0 ? "more than " : "", format_bytes(job.get_required_memory()),
      node_ids.size(), format_bytes(get_usable_memory(view, node_ids)));
}

}  // namespace dfamin
