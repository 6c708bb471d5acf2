#include "job/scheduler/scheduler.h"

#include <fmt/format.h>
#include <pthread.h>

#include <cmath>

#include "cluster/membership/eviction.h"
#include "job/records/epoch_fence.h"
#include "job/scheduler/link_survey.h"
#include "job/scheduler/planning.h"

namespace dfamin {
namespace {

constexpr std::chrono::minutes kResignationDuration{1};
constexpr double kMemoryRetrySeconds = 1;
constexpr double kCommitCheckIntervalSeconds = 20;
constexpr double kLostInputRetrySeconds = 1;
constexpr double kProbeIntervalSeconds = 5;
constexpr int kMaxUndecidedCheckCount = 60;

}  // namespace

Scheduler::Scheduler(const NodeContext& node, Worker& worker, WriteBarrier& write_barrier,
                     std::function<bool(const Job&)> has_lost_input)
    : node_(node),
      worker_(worker),
      write_barrier_(write_barrier),
      has_lost_input_(std::move(has_lost_input)),
      task_("scheduler", std::chrono::milliseconds(100),
            [this] {
              pthread_setname_np(pthread_self(), "scheduler");
              if (schedule_jobs()) undecided_check_count_ = 0;
            }),
      watchdog_("scheduler watchdog", std::chrono::seconds(1), [this] { check_progress(); }),
      subscription_(node.mirror.subscribe([this](const JobSnapshot&) { task_.request_run(); })) {}

bool Scheduler::schedule_jobs() {
  const auto view = node_.membership.get_view();
  quorum_watch_.record_connection(node_.membership.is_connected(), get_clock_seconds());
  startup_ = advance_startup(startup_, *view, get_clock_seconds());
  if (node_.mirror.get_snapshot()->find_job_with_epoch() != nullptr)
    coordinator_watch_.check_coordinator(*view);
  if (!startup_.has_started || !update_term(*view)) return true;
  const auto snapshot = node_.mirror.get_snapshot();
  if (snapshot->revision < term_.required_mirror_revision) return false;
  term_.snapshot_revision = snapshot->revision;
  term_.retries = update_retry_states(*snapshot, term_.retries, get_clock_seconds(), get_unix_time());
  postpone_lost_jobs(*snapshot);
  if (const Job* job = snapshot->find_job_with_epoch()) {
    supervise_epoch(*job, *snapshot, *view);
    return true;
  }
  term_.monitor.reset();
  if (const Job* job = select_next_job(*snapshot, term_.retries, get_clock_seconds(),
                                       get_clock_seconds() - term_.retry_time))
    start_epoch(*job, job->record.interruption);
  return true;
}

void Scheduler::postpone_lost_jobs(const JobSnapshot& snapshot) {
  for (const auto& [name, job] : snapshot.jobs) {
    if (job->get_state() == JobState::kStalled && has_lost_input_(*job))
      term_.retries.at(job->id).retry_time = get_clock_seconds() + kLostInputRetrySeconds;
  }
}

void Scheduler::supervise_epoch(const Job& job, const JobSnapshot& snapshot, const ClusterView& view) {
  if (!term_.monitor || term_.monitor->get_epoch() != job.revision) {
    term_.monitor = std::make_unique<EpochMonitor>(node_.transport, job);
    term_.epoch_start_time = term_.commit_check_time = get_clock_seconds();
    term_.first_commit_seconds = INFINITY;
  }
  const double now = get_clock_seconds();
  if (term_.retries.at(job.id).error_count >= kMinStalledErrorCount) term_.retry_time = now;
  if (const Job* urgent_job =
          select_preempting_job(snapshot, term_.retries, job, now - term_.epoch_start_time,
                                term_.first_commit_seconds, view, select_eligible_nodes(view), now))
    return preempt_job(job, *urgent_job);
  if (std::optional<Fault> fault = term_.monitor->check_participants(view);
      fault && (fault->kind != FaultKind::kStalledDisk || has_substitutes(job.record, view, fault->suspects)))
    return handle_fault(job, std::move(*fault), view);
  if (term_.monitor->are_all_computing()) quorum_watch_.forget_loss();
  check_first_commit(job);
  review_stalled_jobs(snapshot, view);
}

void Scheduler::check_progress() {
  if (++undecided_check_count_ > kMaxUndecidedCheckCount && node_.is_coordinator())
    resign_coordinator("its scheduler makes no progress");
}

void Scheduler::resign_coordinator(std::string_view cause) {
  spdlog::warn("event=coordinator_resigned cause=\"{}\"", cause);
  worker_.decline_work(kResignationDuration);
  node_.membership.resign_coordinator(kResignationDuration);
}

void Scheduler::leave_epoch(Job job) try {
  const NodeId own_id = node_.config.address.id;
  if (!job.record.has_epoch() || std::ranges::count(job.record.plan.get_node_ids(), own_id) == 0) return;
  const auto view = node_.membership.get_view();
  std::vector<NodeId> node_ids = view->get_healthy_node_ids();
  std::erase(node_ids, own_id);
  const std::set<NodeId> candidates(node_ids.begin(), node_ids.end());
  const std::optional<EpochPlan> plan = plan_epoch(job.record, *view, candidates);
  if (!plan) return;
  job.record.excluded_nodes = list_excluded_nodes(job, *plan, *view, candidates);
  const std::string cause = fmt::format("most nodes did not answer the coordinator, node {}", own_id);
  write_record(job, [&] { return begin_epoch(job, *plan, term_.retries[job.id], cause, get_unix_time()); });
} catch (const UnavailableError& error) {
  spdlog::debug("the resigning coordinator stays in the epoch: {}", error.what());
}

bool Scheduler::update_term(const ClusterView& view) {
  if (!view.coordinator || view.coordinator->node_id != node_.config.address.id ||
      !node_.membership.is_connected()) {
    term_.monitor.reset();
    return false;
  }
  if (term_.coordinator != *view.coordinator) {
    write_barrier_.await_first_publication();
    Revision latest_revision = 0;
    for (const KeyValue& entry : node_.etcd.get_prefix(kRecordPrefix).entries) {
      latest_revision = std::max(latest_revision, entry.mod_revision);
    }
    term_ = {*view.coordinator, latest_revision};
  }
  return true;
}

void Scheduler::check_first_commit(const Job& mirrored_job) {
  const double now = get_clock_seconds();
  if (std::isfinite(term_.first_commit_seconds) ||
      now < term_.commit_check_time + kCommitCheckIntervalSeconds)
    return;
  term_.commit_check_time = now;
  const std::optional<Job> job = find_job(node_.etcd, mirrored_job.name);
  if (job && job->progress.checkpoint_epoch == mirrored_job.revision)
    term_.first_commit_seconds = now - term_.epoch_start_time;
}

void Scheduler::preempt_job(Job job, const Job& urgent_job) {
  write_record(job, [&] { return requeue_job(job.record, urgent_job.name); });
  if (!job.record.has_epoch()) start_epoch(urgent_job, urgent_job.record.interruption);
}

void Scheduler::review_stalled_jobs(const JobSnapshot& snapshot, const ClusterView& view) {
  for (const auto& [name, mirrored_job] : snapshot.jobs) {
    if (mirrored_job->record.state != JobState::kStalled || mirrored_job->record.has_epoch()) continue;
    Job job = *mirrored_job;
    if (const auto record =
            review_stalled_job(job.record, term_.retries.at(job.id), view, get_clock_seconds()))
      write_record(job, [&] { return *record; });
  }
}

void Scheduler::handle_fault(const Job& mirrored_job, Fault fault, const ClusterView& view) {
  fault.cause = quorum_watch_.explain_fault(fault.cause, mirrored_job.revision, view, get_clock_seconds());
  std::optional<Job> job = find_job(node_.etcd, mirrored_job.name);
  // Storage would wait for these nodes until their leases expire.
  if (fault.kind == FaultKind::kPartitioned) mark_nodes_down(node_.etcd, view, fault.suspects);
  // Not earlier: the fault may have hit etcd too, and would have to be detected again.
  term_.monitor.reset();
  if (!job || job->revision != mirrored_job.revision) return;

  const std::vector<NodeId> excluded = exclude_suspects(fault, job->record.plan);
  spdlog::warn("event=fault_detected job={} epoch={} excluded_nodes=[{}] cause=\"{}\"", job->name,
               job->revision, fmt::join(excluded, ","), fault.cause);
  // The job may need the memory of the slow nodes.
  if (fault.kind == FaultKind::kSlow && !has_substitutes(job->record, view, excluded)) return;

  RetryState& retry = term_.retries[job->id];
  FaultResponse response = respond_to_fault(*job, retry, fault, view, get_clock_seconds(), get_unix_time());
  retry = response.retry;
  job->record = std::move(response.record);
  if (response.discards_checkpoint) return discard_checkpoint(*job);
  if (job->record.has_epoch()) return start_epoch(*job, truncate_message(fault.cause));
  write_record(*job, [&] { return job->record; });
}

bool Scheduler::has_substitutes(const JobRecord& job, const ClusterView& view,
                                std::span<const NodeId> suspects) {
  const std::set<NodeId> eligible_nodes = select_eligible_nodes(view);
  if (can_run_without(job, view, eligible_nodes, term_.probes, suspects)) return true;
  if (get_clock_seconds() < term_.next_probe_time ||
      !can_run_without(job, view, eligible_nodes, {}, suspects))
    return false;
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, report] : term_.probes) {
    if (report && report->declines_work && std::ranges::count(suspects, node_id) == 0)
      node_ids.push_back(node_id);
  }
  for (const auto& [node_id, report] : probe_nodes(node_, node_ids).reports) term_.probes[node_id] = report;
  term_.next_probe_time = get_clock_seconds() + kProbeIntervalSeconds;
  return can_run_without(job, view, eligible_nodes, term_.probes, suspects);
}

void Scheduler::discard_checkpoint(Job job) {
  const SegmentRef lost = job.progress.get_resume_checkpoint().segment;
  UpdateOutcome outcome = UpdateOutcome::kProgressChanged;
  while (outcome == UpdateOutcome::kProgressChanged && job.progress.get_resume_checkpoint().segment == lost) {
    Job next = discard_lost_checkpoint(job);
    outcome = update_job(node_.etcd, job,
                         {std::move(next.record), std::move(next.progress), {term_.coordinator.get_fence()}});
  }
  if (outcome != UpdateOutcome::kApplied) return;
  term_.required_mirror_revision = job.revision;
  spdlog::warn("event=checkpoint_discarded job={} attempt={} error=\"{}\"", job.name, job.record.attempt,
               job.record.reason);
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

void Scheduler::start_epoch(Job job, const std::string& interruption) {
  // A requested worker count means all healthy nodes, also those that had a fault during an earlier job.
  if (job.record.started_at == 0 && job.record.specification.requested_worker_count >
                                        select_eligible_nodes(*node_.membership.get_view()).size()) {
    term_.exclusions.clear_exclusions(get_clock_seconds());
  }
  expire_shortages(job.record, term_.retries[job.id], *node_.membership.get_view(), get_clock_seconds());
  Probes& probes = term_.probes;
  probes.clear();
  const std::optional<EpochPlan> plan = plan_on_reachable_nodes(job, probes);
  const auto view = node_.membership.get_view();
  RetryState& retry = term_.retries[job.id];
  if (term_.exclusions.is_majority_unreachable(*view, get_clock_seconds())) {
    leave_epoch(job);
    return resign_coordinator("most nodes do not answer");
  }
  if (plan) {
    if (const auto response = respond_to_oom_kill(job, retry, probes, get_plan_memory(*plan, *view),
                                                  get_clock_seconds(), get_unix_time())) {
      retry = response->retry;
      return write_record(job, [&] { return response->record; });
    }
    job.record.excluded_nodes = list_excluded_nodes(job, *plan, *view, select_eligible_nodes(*view));
    const std::string cause = interruption + describe_lost_workers(job.record.plan, *view, probes);
    return write_record(job, [&] { return begin_epoch(job, *plan, retry, cause, get_unix_time()); });
  }

  retry.retry_time = get_clock_seconds() + kMemoryRetrySeconds;
  if (const auto record = stall_for_memory(job, interruption, *view))
    write_record(job, [&] { return *record; });
  task_.request_run();
}

std::optional<EpochPlan> Scheduler::plan_on_reachable_nodes(const Job& job, Probes& probes) {
  std::map<NodeId, WorkerReport> reports;
  for (;;) {
    const auto view = node_.membership.get_view();
    const std::set<NodeId> candidates =
        select_candidates(job.record, *view, select_eligible_nodes(*view), probes);
    std::optional<EpochPlan> plan = plan_epoch(job.record, *view, candidates);
    if (!plan) return std::nullopt;

    const auto is_probed = [&](NodeId node_id) { return probes.contains(node_id); };
    std::vector<NodeId> node_ids = plan->get_node_ids();
    if (std::ranges::all_of(node_ids, is_probed)) return plan;
    const bool is_first_probe = probes.empty();
    // After a first failure, probe all candidates at once instead of one substitute after another.
    if (!is_first_probe) node_ids.assign(candidates.begin(), candidates.end());
    std::erase_if(node_ids, is_probed);
    ProbeResult result = probe_nodes(node_, node_ids);
    for (const NodeId node_id : node_ids) probes[node_id] = std::nullopt;
    for (const auto& [node_id, report] : result.reports) probes[node_id] = report;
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
    if (!is_first_probe || job.record.started_at != 0) continue;
    for (const NodeId node_id : select_avoided_nodes(job.record, *view, select_eligible_nodes(*view), probes,
                                                     find_steal_outliers(reports))) {
      spdlog::info("event=slow_node_avoided node={} steal_share={:.2f}", node_id,
                   reports.at(node_id).steal_share.value_or(0));
      exclude_node(node_id, FaultKind::kSlow);
    }
  }
}

void Scheduler::write_record(Job& job, const std::function<JobRecord()>& make_record) {
  for (;;) {
    JobUpdate update{.record = make_record(), .conditions = {term_.coordinator.get_fence()}};
    if (update.record->has_epoch()) fence_epoch_start(update, term_.snapshot_revision);
    const UpdateOutcome outcome = update_job(node_.etcd, job, std::move(update));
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
