#include "job/scheduler/scheduler.h"

#include <fmt/format.h>

#include <cmath>

#include "base/units.h"
#include "job/records/job_table.h"
#include "job/scheduler/link_survey.h"
#include "job/scheduler/planning.h"

namespace dfamin {
namespace {

/// While the cluster starts, jobs wait until no node has joined for a moment, instead of taking the first
/// few.
constexpr double kJoinPauseSeconds = 2;

constexpr std::chrono::minutes kResignationDuration{1};

constexpr double kMemoryRetrySeconds = 1;
constexpr double kMaxErrorRetrySeconds = 15;
/// An error that is no outage and recurs this often at one checkpoint would recur for ever.
constexpr int kMaxInternalErrorCount = 5;

bool has_missing_nodes(const ClusterView& view) {
  return std::ranges::any_of(view.nodes,
                             [](const auto& entry) { return !entry.second.alive && !entry.second.removed; });
}

/// Returns the healthy nodes that have not failed a probe. Leaves out excluded nodes and those that decline
/// work, unless the job needs their memory.
std::set<NodeId> select_candidates(const JobRecord& job, const ClusterView& view,
                                   const ExclusionList& exclusions, const std::set<NodeId>& probed_nodes,
                                   const std::map<NodeId, WorkerReport>& reports) {
  std::set<NodeId> reachable;
  std::set<NodeId> preferred = exclusions.select_eligible_nodes(view, get_clock_seconds());
  for (const NodeId node_id : view.get_healthy_node_ids()) {
    const auto report = reports.find(node_id);
    const bool has_answered =
        report != reports.end() && report->second.incarnation == view.nodes.at(node_id).incarnation;
    if (has_answered || !probed_nodes.contains(node_id)) reachable.insert(node_id);
    if (has_answered ? report->second.declines_work : probed_nodes.contains(node_id))
      preferred.erase(node_id);
  }
  return !plan_epoch(job.specification, job.plan, view, preferred) ? reachable : preferred;
}

}  // namespace

Scheduler::Scheduler(const NodeContext& node, Worker& worker)
    : node_(node),
      worker_(worker),
      task_("scheduler", std::chrono::milliseconds(100), [this] { schedule_jobs(); }),
      subscription_(node.mirror.subscribe([this](const JobSnapshot&) { task_.request_run(); })) {}

void Scheduler::schedule_jobs() {
  const auto view = node_.membership.get_view();
  if (is_cluster_starting(*view) || !update_term(*view)) return;
  const auto snapshot = node_.mirror.get_snapshot();
  if (snapshot->revision < term_.required_mirror_revision) return;
  if (const Job* job = snapshot->find_job_with_epoch()) return supervise_epoch(*job, *view);
  term_.monitor.reset();
  start_next_job(*snapshot);
}

bool Scheduler::is_cluster_starting(const ClusterView& view) {
  if (has_cluster_started_) return false;
  const double now = get_clock_seconds();
  const std::size_t healthy_node_count = view.get_healthy_node_ids().size();
  if (healthy_node_count == 0 || healthy_node_count > peak_healthy_node_count_) last_join_time_ = now;
  peak_healthy_node_count_ = std::max(peak_healthy_node_count_, healthy_node_count);
  has_cluster_started_ =
      healthy_node_count > 0 && (!has_missing_nodes(view) || now > last_join_time_ + kJoinPauseSeconds);
  return !has_cluster_started_;
}

bool Scheduler::update_term(const ClusterView& view) {
  if (!view.coordinator || view.coordinator->node_id != node_.config.address.id ||
      !node_.membership.is_connected()) {
    term_.monitor.reset();
    return false;
  }
  if (term_.coordinator != *view.coordinator) {
    Revision latest_revision = 0;
    for (const KeyValue& entry : node_.etcd.get_prefix(kRecordPrefix).entries) {
      latest_revision = std::max(latest_revision, entry.mod_revision);
    }
    term_ = {*view.coordinator, latest_revision};
  }
  return true;
}

void Scheduler::supervise_epoch(const Job& mirrored_job, const ClusterView& view) {
  if (!term_.monitor || term_.monitor->get_epoch() != mirrored_job.revision)
    term_.monitor = std::make_unique<EpochMonitor>(node_.transport, mirrored_job);
  const std::optional<Fault> fault = term_.monitor->check_participants(view);
  if (!fault) return;
  term_.monitor.reset();
  std::optional<Job> job = find_job(node_.etcd, mirrored_job.name);
  if (!job || job->revision != mirrored_job.revision) return;

  const std::vector<NodeId> excluded = exclude_suspects(*fault, job->record.plan);
  spdlog::warn("event=fault_detected job={} epoch={} excluded_nodes=[{}] cause=\"{}\"", job->name,
               job->revision, fmt::join(excluded, ","), fault->cause);
  if (fault->kind == FaultKind::kSlow &&
      !plan_epoch(job->record.specification, job->record.plan, view,
                  term_.exclusions.select_eligible_nodes(view, get_clock_seconds()))) {
    return;  // The job needs the memory of the slow nodes.
  }
  if (!back_off_after_error(*job, *fault)) start_epoch(*job, truncate_message(fault->cause));
}

std::vector<NodeId> Scheduler::exclude_suspects(const Fault& fault, const EpochPlan& plan) {
  std::vector<NodeId> node_ids = fault.other_end ? find_smaller_side(node_.transport, plan.get_node_ids(),
                                                                     fault.suspects[0], *fault.other_end)
                                                 : fault.suspects;
  for (const Participant& participant : plan.participants) {
    if (std::ranges::count(node_ids, participant.node) == 0) continue;
    term_.exclusions.exclude_node(participant.node, participant.incarnation, fault.kind, get_clock_seconds());
  }
  return node_ids;
}

void Scheduler::start_next_job(const JobSnapshot& snapshot) {
  const double now = get_clock_seconds();
  std::map<JobId, RetryState> retries;
  // A job that keeps stalling goes last, or two of them could take turns for ever.
  std::map<std::tuple<double, Revision, JobId>, const Job*> runnable_jobs;
  for (const auto& [name, job] : snapshot.jobs) {
    if (job->record.state != JobState::kQueued && job->record.state != JobState::kStalled) continue;
    const RetryState& retry = retries[job->id] = term_.retries[job->id];
    if (retry.retry_time > now) continue;
    runnable_jobs[{retry.error_count > 0 ? retry.retry_time : 0, job->record.specification.queue_position,
                   job->id}] = job.get();
  }
  term_.retries = std::move(retries);
  if (runnable_jobs.empty()) return;
  Job job = *runnable_jobs.begin()->second;
  start_epoch(job, runnable_jobs.begin()->second->record.interruption);
}

bool Scheduler::back_off_after_error(Job& job, const Fault& fault) {
  RetryState& retry = term_.retries[job.id];
  if (retry.checkpoint != job.progress.checkpoint) retry = {job.progress.checkpoint};
  if (fault.kind != FaultKind::kTransientError && fault.kind != FaultKind::kInternalError) return false;
  if (fault.kind == FaultKind::kInternalError) ++retry.internal_error_count;
  if (++retry.error_count == 1) return false;

  retry.retry_time =
      get_clock_seconds() + std::min(std::ldexp(0.5, retry.error_count), kMaxErrorRetrySeconds);
  write_record(job, [&](JobRecord& record) {
    if (retry.internal_error_count >= kMaxInternalErrorCount)
      return record.end_job(JobState::kFailed, fault.cause);
    record.stall_job(fault.cause, fault.cause);
  });
  return true;
}

void Scheduler::start_epoch(Job& job, const std::string& interruption) {
  // A requested worker count means all healthy nodes, also those that had a fault during an earlier job.
  if (job.record.started_at == 0 &&
      job.record.specification.requested_worker_count >
          term_.exclusions.select_eligible_nodes(*node_.membership.get_view(), get_clock_seconds()).size()) {
    term_.exclusions.clear_exclusions(get_clock_seconds());
  }
  const std::optional<EpochPlan> plan = plan_on_reachable_nodes(job);
  const auto view = node_.membership.get_view();
  RetryState& retry = term_.retries[job.id];
  if (term_.exclusions.is_majority_unreachable(*view, get_clock_seconds())) {
    spdlog::warn("event=coordinator_resigned cause=\"most nodes do not answer\"");
    worker_.decline_work(kResignationDuration);
    return node_.membership.resign_coordinator(kResignationDuration);
  }
  if (!plan) {
    retry.retry_time = get_clock_seconds() + kMemoryRetrySeconds;
    const std::vector<NodeId> node_ids = view->get_healthy_node_ids();
    const std::string reason = fmt::format(
        "waiting for nodes: the job needs {} of memory on reachable nodes, and the {} healthy ones have {}",
        format_bytes(job.record.specification.memory_bytes), node_ids.size(),
        format_bytes(get_usable_memory(*view, node_ids)));
    if (job.record.reason != reason)
      write_record(job, [&](JobRecord& record) { record.stall_job(reason, interruption); });
    return task_.request_run();
  }
  write_record(job, [&](JobRecord& record) {
    record.plan = *plan;
    record.interruption.clear();
    if (record.started_at == 0) record.started_at = get_unix_time();
    if (retry.error_count < 2) {  // Otherwise it stays stalled until the new epoch commits.
      record.state = JobState::kRunning;
      record.reason.clear();
    }
    if (interruption.empty()) return;
    record.add_recovery({job.progress.committed_round,
                         std::string(get_phase_name(job.progress.current.phase)), interruption,
                         get_unix_time()});
  });
}

std::optional<EpochPlan> Scheduler::plan_on_reachable_nodes(const Job& job) {
  std::map<NodeId, WorkerReport> reports;
  std::set<NodeId> probed_nodes;
  for (;;) {
    const auto view = node_.membership.get_view();
    const std::set<NodeId> candidates =
        select_candidates(job.record, *view, term_.exclusions, probed_nodes, reports);
    std::optional<EpochPlan> plan = plan_epoch(job.record.specification, job.record.plan, *view, candidates);
    if (!plan) return std::nullopt;

    const auto is_probed = [&](NodeId node_id) { return probed_nodes.contains(node_id); };
    std::vector<NodeId> node_ids = plan->get_node_ids();
    if (std::ranges::all_of(node_ids, is_probed)) return plan;
    // After a first failure, probe all candidates at once instead of one substitute after another.
    if (!probed_nodes.empty()) node_ids.assign(candidates.begin(), candidates.end());
    std::erase_if(node_ids, is_probed);
    ProbeResult result = probe_nodes(node_, node_ids);
    probed_nodes.insert(node_ids.begin(), node_ids.end());
    reports.merge(result.reports);
    const auto exclude_node = [&](NodeId node_id, FaultKind kind) {
      term_.exclusions.exclude_node(node_id, view->nodes.at(node_id).incarnation, kind, get_clock_seconds());
    };
    for (const NodeId node_id : result.timed_out_nodes) exclude_node(node_id, FaultKind::kUnreachable);
    for (const NodeId node_id : find_poorly_connected_nodes(reports)) {
      spdlog::warn("event=probe_failed node={} error=\"connections with several nodes are stalled\"",
                   node_id);
      exclude_node(node_id, FaultKind::kCutOff);
    }
  }
}

void Scheduler::write_record(Job& job, const std::function<void(JobRecord&)>& change_record) {
  for (;;) {
    JobRecord record = job.record;
    change_record(record);
    const UpdateOutcome outcome = update_job(
        node_.etcd, job, {.record = std::move(record), .conditions = {term_.coordinator.get_fence()}});
    if (outcome == UpdateOutcome::kFenced) return;
    if (outcome == UpdateOutcome::kApplied) break;
  }
  term_.required_mirror_revision = job.revision;
  spdlog::info(
      "event=job_scheduled job={} state={} epoch={} worker_count={} committed_round={} reason=\"{}\"",
      job.name, get_state_name(job.record.state), job.revision, job.record.plan.participants.size(),
      job.progress.committed_round, job.record.reason);
}

}  // namespace dfamin
