#include "job/scheduler/scheduler.h"

#include <fmt/format.h>
#include <pthread.h>

#include "cluster/membership/eviction.h"
#include "job/records/epoch_fence.h"
#include "job/scheduler/link_survey.h"
#include "job/scheduler/planning.h"

namespace dfamin {
namespace {

constexpr std::chrono::minutes kResignationDuration{1};
constexpr double kMemoryRetrySeconds = 1;
constexpr double kQueueProbeLifetimeSeconds = 1;
/// Limits the share of the time in which the scheduler finds that nothing has changed for a long queue.
constexpr double kQueuePauseFactor = 20;
constexpr double kMaxQueuePauseSeconds = 1;
constexpr double kLostInputRetrySeconds = 1;
constexpr double kProbeIntervalSeconds = 5;
constexpr int kMaxUndecidedCheckCount = 60;

bool are_all_probed(const EpochPlan& plan, const Probes& probes) {
  return std::ranges::all_of(plan.participants,
                             [&](const Participant& worker) { return probes.contains(worker.node); });
}

}  // namespace

Scheduler::Scheduler(const NodeContext& node, Worker& worker, WriteBarrier& write_barrier,
                     StatusPoller& status_poller, std::function<bool(const Job&)> has_lost_input)
    : node_(node),
      worker_(worker),
      write_barrier_(write_barrier),
      has_lost_input_(std::move(has_lost_input)),
      disk_watch_(node, status_poller),
      task_("scheduler", std::chrono::milliseconds(100),
            [this] {
              pthread_setname_np(pthread_self(), "scheduler");
              if (schedule_jobs()) undecided_check_count_ = 0;
            }),
      watchdog_("scheduler watchdog", std::chrono::seconds(1), [this] { check_progress(); }),
      subscription_(node.mirror.subscribe([this](const JobSnapshot&) { task_.request_run(); })) {}

bool Scheduler::schedule_jobs() {
  const auto view = node_.membership.get_view();
  quorum_watch_.record_connection(node_.membership.is_connected(), node_.mirror.get_snapshot()->revision,
                                  get_clock_seconds());
  startup_ = advance_startup(startup_, *view, get_clock_seconds());
  if (!node_.mirror.get_snapshot()->list_jobs_with_epoch().empty())
    coordinator_watch_.check_coordinator(*view);
  if (!startup_.has_started || !update_term(*view)) return true;
  const auto snapshot = node_.mirror.get_snapshot();
  if (snapshot->revision < term_.required_mirror_revision) return false;
  if (std::exchange(term_.snapshot, snapshot) != snapshot) term_.next_queue_time = 0;
  term_.retries = update_retry_states(*snapshot, term_.retries, get_clock_seconds(), get_unix_time());
  postpone_lost_jobs(*snapshot);
  update_monitors();
  for (const Job* job : snapshot->list_jobs_with_epoch()) {
    if (supervise_epoch(*job, *view)) return true;
  }
  const auto is_computing = [](const auto& entry) { return entry.second->are_all_computing(); };
  if (!term_.monitors.empty() && std::ranges::all_of(term_.monitors, is_computing))
    quorum_watch_.forget_loss();
  if (get_clock_seconds() >= term_.next_queue_time) advance_queue();
  return true;
}

void Scheduler::postpone_lost_jobs(const JobSnapshot& snapshot) {
  for (const auto& [name, job] : snapshot.jobs) {
    if (job->get_state() == JobState::kStalled && has_lost_input_(*job))
      term_.retries.at(job->id).retry_time = get_clock_seconds() + kLostInputRetrySeconds;
  }
}

void Scheduler::update_monitors() {
  const std::vector<const Job*> jobs = term_.snapshot->list_jobs_with_epoch();
  std::size_t busy_node_count = 0;
  for (const Job* job : jobs) busy_node_count += job->record.plan.participants.size();
  auto previous = std::exchange(term_.monitors, {});
  for (const Job* job : jobs) {
    std::unique_ptr<EpochMonitor>& monitor = term_.monitors[job->id] = std::move(previous[job->id]);
    if (!monitor || monitor->get_epoch() != job->revision)
      monitor = std::make_unique<EpochMonitor>(node_.transport, *job, busy_node_count);
  }
}

bool Scheduler::supervise_epoch(const Job& job, const ClusterView& view) {
  EpochMonitor& monitor = *term_.monitors.at(job.id);
  if (term_.retries.at(job.id).error_count >= kMinStalledErrorCount) term_.retry_time = get_clock_seconds();
  if (std::optional<Fault> fault = monitor.check_participants(view);
      fault && (fault->kind != FaultKind::kStalledDisk || has_substitutes(job, view, fault->suspects)))
    return handle_fault(job, std::move(*fault), view);
  if (!monitor.take_new_commit()) return false;
  term_.retries.at(job.id) = {};
  return grow_job(job);
}

void Scheduler::advance_queue() {
  Probes& probes = term_.queue_probes;
  if (get_clock_seconds() > term_.queue_probe_expiry_time) probes.clear();
  for (;;) {
    const auto view = node_.membership.get_view();
    const SchedulingState state = make_state(*view, probes);
    QueueAction action = select_queue_action(state);
    if (auto* start = std::get_if<StartJob>(&action)) {
      const JobRecord& record = start->job.record;
      // A requested worker count means all healthy nodes, also those that had a fault during an earlier job.
      if (probes.empty() && record.started_at == 0 &&
          record.specification.requested_worker_count > state.eligible_nodes.size()) {
        term_.exclusions.clear_exclusions(get_clock_seconds());
        if (select_eligible_nodes(*view) != state.eligible_nodes) continue;
      }
      if (are_all_probed(start->plan, probes))
        return start_epoch(start->job, start->plan, record.interruption, std::exchange(probes, {}));
      probe_candidates(start->job, start->plan, probes);
      term_.queue_probe_expiry_time = get_clock_seconds() + kQueueProbeLifetimeSeconds;
      if (resign_if_cut_off(start->job)) return;
      continue;
    }
    if (auto* interruption = std::get_if<InterruptJobs>(&action))
      return interrupt_jobs(std::move(*interruption));
    if (auto* stall = std::get_if<StallJob>(&action))
      return stall_job(stall->job, stall->job.record.interruption);
    if (auto* update = std::get_if<UpdateWaitingJob>(&action))
      return write_record(update->job, [&] { return update->job.record; });
    const double now = get_clock_seconds();
    term_.next_queue_time = now + std::min(kQueuePauseFactor * (now - state.now), kMaxQueuePauseSeconds);
    return;
  }
}

void Scheduler::interrupt_jobs(InterruptJobs action) {
  for (Job& job : action.requeued_jobs) write_record(job, [&] { return job.record; });
  if (action.shrunk_job)
    start_epoch(action.shrunk_job->job, action.shrunk_job->plan, describe_interruption(action.job->name), {});
}

SchedulingState Scheduler::make_state(const ClusterView& view, const Probes& probes) const {
  const double now = get_clock_seconds();
  SchedulingState state{.snapshot = *term_.snapshot,
                        .view = view,
                        .eligible_nodes = select_eligible_nodes(view),
                        .probes = probes,
                        .retries = term_.retries,
                        .free_disk_bytes = disk_watch_.get_free_bytes(),
                        .now = now,
                        .unix_time = get_unix_time(),
                        .seconds_since_retry = now - term_.retry_time};
  for (const auto& [job_id, monitor] : term_.monitors) state.epoch_ages[job_id] = monitor->get_age();
  return state;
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

bool Scheduler::resign_if_cut_off(const Job& job) {
  if (!term_.exclusions.is_majority_unreachable(*node_.membership.get_view(), get_clock_seconds()))
    return false;
  if (const Job* own_job = term_.snapshot->find_job_on_node(node_.config.address.id))
    leave_epoch(own_job->id == job.id ? job : *own_job);
  resign_coordinator("most nodes do not answer");
  return true;
}

void Scheduler::leave_epoch(Job job) try {
  const NodeId own_id = node_.config.address.id;
  const auto view = node_.membership.get_view();
  std::vector<NodeId> node_ids = view->get_healthy_node_ids();
  std::erase(node_ids, own_id);
  const std::set<NodeId> candidates(node_ids.begin(), node_ids.end());
  const std::optional<EpochPlan> plan =
      plan_epoch(job.record, *view, select_free_nodes(*term_.snapshot, job.id, candidates));
  if (!plan) return;
  job.record.excluded_nodes = list_excluded_nodes(job, *plan, *view, candidates, {});
  const std::string cause = fmt::format("most nodes did not answer the coordinator, node {}", own_id);
  write_record(job, [&] { return begin_epoch(job, *plan, term_.retries[job.id], cause, get_unix_time()); });
} catch (const UnavailableError& error) {
  spdlog::debug("the resigning coordinator stays in the epoch: {}", error.what());
}

bool Scheduler::update_term(const ClusterView& view) {
  if (!view.coordinator || view.coordinator->node_id != node_.config.address.id ||
      !node_.membership.is_connected()) {
    term_.monitors.clear();
    return false;
  }
  if (term_.coordinator != *view.coordinator) {
    write_barrier_.await_recent_publication();
    Revision latest_revision = 0;
    for (const KeyValue& entry : node_.etcd.get_prefix(kRecordPrefix).entries) {
      latest_revision = std::max(latest_revision, entry.mod_revision);
    }
    term_ = {*view.coordinator, latest_revision};
  }
  return true;
}

bool Scheduler::handle_fault(const Job& mirrored_job, Fault fault, const ClusterView& view) {
  fault.cause = quorum_watch_.explain_fault(fault.cause, mirrored_job.revision, view, get_clock_seconds());
  std::optional<Job> job = find_job(node_.etcd, mirrored_job.name);
  // Storage would wait for these nodes until their leases expire.
  if (fault.kind == FaultKind::kPartitioned) mark_nodes_down(node_.etcd, view, fault.suspects);
  // Not earlier: the fault may have hit etcd too, and would have to be detected again.
  const EpochAge age = term_.monitors.extract(mirrored_job.id).mapped()->get_age();
  if (!job || job->revision != mirrored_job.revision) return true;
  if (has_had_time_slice(age)) job->record.deferred_at = 0;

  const std::vector<NodeId> excluded = exclude_suspects(fault, *job);
  spdlog::warn("event=fault_detected job={} epoch={} excluded_nodes=[{}] cause=\"{}\"", job->name,
               job->revision, fmt::join(excluded, ","), fault.cause);
  // The job may need the memory of the slow nodes.
  if (fault.kind == FaultKind::kSlow && !has_substitutes(*job, view, excluded)) return false;

  RetryState& retry = term_.retries[job->id];
  FaultResponse response = respond_to_fault(*job, retry, fault, view, get_clock_seconds(), get_unix_time());
  retry = response.retry;
  job->record = std::move(response.record);
  if (response.discards_checkpoint) {
    discard_checkpoint(*job);
  } else if (job->record.has_epoch()) {
    recover_job(*job, truncate_message(fault.cause));
  } else {
    write_record(*job, [&] { return job->record; });
  }
  return true;
}

bool Scheduler::has_substitutes(const Job& job, const ClusterView& view, std::span<const NodeId> suspects) {
  const std::set<NodeId> free_nodes = select_free_nodes(*term_.snapshot, job.id, select_eligible_nodes(view));
  Probes& probes = term_.latest_probes;
  if (can_run_without(job.record, view, free_nodes, probes, suspects)) return true;
  if (get_clock_seconds() < term_.next_probe_time ||
      !can_run_without(job.record, view, free_nodes, {}, suspects))
    return false;
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, report] : probes) {
    if (report && report->declines_work && std::ranges::count(suspects, node_id) == 0)
      node_ids.push_back(node_id);
  }
  for (const auto& [node_id, report] : probe_nodes(node_, node_ids).reports) probes[node_id] = report;
  term_.next_probe_time = get_clock_seconds() + kProbeIntervalSeconds;
  return can_run_without(job.record, view, free_nodes, probes, suspects);
}

void Scheduler::discard_checkpoint(Job job) {
  write_barrier_.await_recent_publication();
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

std::vector<NodeId> Scheduler::exclude_suspects(const Fault& fault, const Job& job) {
  const EpochPlan& plan = job.record.plan;
  std::vector<NodeId> node_ids = fault.other_end ? find_smaller_side(node_.transport, plan.get_node_ids(),
                                                                     fault.suspects[0], *fault.other_end)
                                                 : fault.suspects;
  for (const Participant& participant : plan.participants) {
    if (std::ranges::count(node_ids, participant.node) == 0) continue;
    term_.exclusions.exclude_node(participant.node, participant.incarnation, fault.kind, get_clock_seconds(),
                                  job.revision);
  }
  return node_ids;
}

void Scheduler::recover_job(Job job, const std::string& cause) {
  expire_shortages(job.record, term_.retries[job.id], *node_.membership.get_view(), get_clock_seconds());
  Probes probes;
  const std::optional<EpochPlan> plan = plan_on_reachable_nodes(
      job, [&](const SchedulingState& state) { return plan_recovery(state, job); }, probes);
  if (resign_if_cut_off(job)) return;
  const auto view = node_.membership.get_view();
  if (plan)
    return start_epoch(job, *plan, cause + describe_lost_workers(job.record.plan, *view, probes), probes);
  if (!NodeDemand(make_state(*view, probes), job).fits_cluster()) return stall_job(job, cause);
  write_record(job, [&] { return requeue_job(job.record, cause); });
}

bool Scheduler::grow_job(Job job) {
  Probes probes;
  const auto plan_without_slow_nodes = [&](SchedulingState state) {
    std::erase_if(state.eligible_nodes, [&](NodeId node_id) {
      return term_.exclusions.was_slow(state.view, node_id, state.now) &&
             state.snapshot.find_job_on_node(node_id) == nullptr;
    });
    return plan_growth(state, job);
  };
  const std::optional<EpochPlan> plan = plan_on_reachable_nodes(job, plan_without_slow_nodes, probes);
  if (!plan) return false;
  if (has_had_time_slice(term_.monitors.at(job.id)->get_age())) job.record.deferred_at = 0;
  start_epoch(job, *plan,
              fmt::format("it grew from {} to {} workers", job.record.plan.participants.size(),
                          plan->participants.size()),
              probes);
  return true;
}

void Scheduler::stall_job(Job job, const std::string& interruption) {
  term_.retries[job.id].retry_time = get_clock_seconds() + kMemoryRetrySeconds;
  if (const auto record = stall_for_memory(job, interruption, *node_.membership.get_view()))
    write_record(job, [&] { return *record; });
  task_.request_run();
}

void Scheduler::start_epoch(Job job, const EpochPlan& plan, const std::string& interruption,
                            const Probes& probes) {
  const auto view = node_.membership.get_view();
  RetryState& retry = term_.retries[job.id];
  if (const auto response = respond_to_oom_kill(job, retry, probes, get_plan_memory(plan, *view),
                                                get_clock_seconds(), get_unix_time())) {
    retry = response->retry;
    return write_record(job, [&] { return response->record; });
  }
  job.record.excluded_nodes = list_excluded_nodes(job, plan, *view, select_eligible_nodes(*view), probes);
  write_record(job, [&] { return begin_epoch(job, plan, retry, interruption, get_unix_time()); });
}

std::optional<EpochPlan> Scheduler::plan_on_reachable_nodes(const Job& job, const Planner& make_plan,
                                                            Probes& probes) {
  for (;;) {
    const auto view = node_.membership.get_view();
    std::optional<EpochPlan> plan = make_plan(make_state(*view, probes));
    if (!plan || are_all_probed(*plan, probes)) return plan;
    probe_candidates(job, *plan, probes);
  }
}

void Scheduler::probe_candidates(const Job& job, const EpochPlan& plan, Probes& probes) {
  const auto view = node_.membership.get_view();
  const bool is_first_probe = probes.empty();
  std::set<NodeId> candidates;
  // After a first failure, probe all candidates at once instead of one substitute after another.
  if (!is_first_probe)
    candidates = select_candidates(job.record, *view, select_eligible_nodes(*view), probes);
  for (const Participant& worker : plan.participants) candidates.insert(worker.node);
  std::erase_if(candidates, [&](NodeId node_id) { return probes.contains(node_id); });
  const ProbeResult result = probe_nodes(node_, std::vector(candidates.begin(), candidates.end()));
  for (const NodeId node_id : candidates) probes[node_id] = std::nullopt;
  for (const auto& [node_id, report] : result.reports)
    term_.latest_probes[node_id] = probes[node_id] = report;
  std::map<NodeId, WorkerReport> reports;
  for (const auto& [node_id, report] : probes) {
    if (report) reports[node_id] = *report;
  }
  const auto exclude_node = [&](NodeId node_id, FaultKind kind) {
    term_.exclusions.exclude_node(node_id, view->nodes.at(node_id).incarnation, kind, get_clock_seconds());
  };
  for (const NodeId node_id : result.timed_out_nodes) exclude_node(node_id, FaultKind::kUnreachable);
  for (const NodeId node_id : find_poorly_connected_nodes(reports)) {
    spdlog::warn("event=probe_failed node={} error=\"connections with several nodes are stalled\"", node_id);
    exclude_node(node_id, FaultKind::kCutOff);
  }
  if (!is_first_probe || job.record.started_at != 0) return;
  for (const NodeId node_id : select_avoided_nodes(job.record, *view, select_eligible_nodes(*view), probes,
                                                   find_steal_outliers(reports))) {
    spdlog::info("event=slow_node_avoided node={} steal_share={:.2f}", node_id,
                 reports.at(node_id).steal_share.value_or(0));
    exclude_node(node_id, FaultKind::kSlow);
  }
}

void Scheduler::write_record(Job& job, const std::function<JobRecord()>& make_record) {
  for (;;) {
    JobUpdate update{.record = make_record(), .conditions = {term_.coordinator.get_fence()}};
    if (update.record->has_epoch() || update.record->has_ended()) write_barrier_.await_recent_publication();
    if (update.record->has_epoch()) fence_epoch_start(update, term_.snapshot->revision);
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
