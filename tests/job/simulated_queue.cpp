#include "tests/job/simulated_queue.h"

#include <gtest/gtest.h>

#include "job/scheduler/planning.h"
#include "shard/placement.h"

namespace dfamin {
namespace {

constexpr double kCommitIntervalSeconds = 1;
/// More actions at one time mean that they undo each other.
constexpr std::size_t kMaxActionCountPerStep = 500;

}  // namespace

std::string SimulatedQueue::submit_job(const Workload& workload) {
  const Revision revision = ++snapshot_.revision;
  Job job{
      .name = "job-" + std::to_string(revision),
      .id = static_cast<JobId>(revision),
      .revision = revision,
      .record = {.state = JobState::kQueued, .specification = workload.specification, .submitted_at = now_}};
  job.record.specification.queue_position = revision;
  runs_[job.name] = {workload};
  snapshot_.jobs[job.name] = std::make_shared<Job>(job);
  return job.name;
}

void SimulatedQueue::change_priority(const std::string& name, std::int32_t priority) {
  Job job = *snapshot_.jobs.at(name);
  if (!job.record.is_waiting()) return;
  job.record.specification.priority = priority;
  job.revision = ++snapshot_.revision;
  snapshot_.jobs[name] = std::make_shared<Job>(job);
}

void SimulatedQueue::run_step(std::size_t max_write_count) {
  compute_step();
  remaining_write_count_ = max_write_count;
  for (std::size_t action_count = 0; remaining_write_count_ > 0; ++action_count) {
    ASSERT_LT(action_count, kMaxActionCountPerStep);
    retries_ = update_retry_states(snapshot_, retries_, now_, now_);
    if (!supervise_epochs() && !advance_queue()) break;
  }
  knows_ages_ = remaining_write_count_ > 0;
  if (!knows_ages_) retries_.clear();
}

void SimulatedQueue::run_for(double seconds) {
  for (const double end_time = now_ + seconds; now_ < end_time;) run_step();
}

SchedulingState SimulatedQueue::make_state() const {
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  SchedulingState state{.snapshot = snapshot_,
                        .view = view,
                        .eligible_nodes = {node_ids.begin(), node_ids.end()},
                        .retries = retries_,
                        .free_disk_bytes = std::vector(node_ids.size(), free_disk_bytes),
                        .now = now_,
                        .unix_time = now_};
  for (const Job* job : snapshot_.list_jobs_with_epoch()) {
    if (knows_ages_) state.epoch_ages[job->id] = runs_.at(job->name).age;
  }
  return state;
}

void SimulatedQueue::compute_step() {
  now_ += kStepSeconds;
  const std::vector<const Job*> jobs = snapshot_.list_jobs_with_epoch();
  for (const Job* job : jobs) {
    Run& run = runs_.at(job->name);
    run.age.seconds += kStepSeconds;
    if (run.age.seconds <= run.workload.load_seconds) continue;
    run.uncommitted_seconds += kStepSeconds * static_cast<double>(job->record.plan.participants.size());
    if (run.committed_seconds + run.uncommitted_seconds >= run.workload.node_seconds) {
      snapshot_.jobs.erase(std::string(job->name));
    } else if (run.age.seconds >= run.commit_time + kCommitIntervalSeconds) {
      run.committed_seconds += std::exchange(run.uncommitted_seconds, 0);
      run.commit_time = run.age.seconds;
      if (run.age.commit_count++ == 0) run.age.first_commit_seconds = run.age.seconds;
      run.has_new_commit = true;
    }
  }
}

bool SimulatedQueue::supervise_epochs() {
  const auto is_lost = [&](const Participant& worker) {
    return !view.is_healthy(worker.node) || view.nodes.at(worker.node).incarnation != worker.incarnation;
  };
  for (const Job* running_job : snapshot_.list_jobs_with_epoch()) {
    Job job = *running_job;
    Run& run = runs_.at(job.name);
    if (has_had_time_slice(run.age)) job.record.deferred_at = 0;
    if (std::ranges::any_of(job.record.plan.participants, is_lost)) {
      const SchedulingState state = make_state();
      if (const std::optional<EpochPlan> plan = plan_recovery(state, job)) {
        start_epoch(job, *plan, "fault");
      } else if (NodeDemand(state, job).fits_cluster()) {
        write_record(job, requeue_job(job.record, "fault"));
      } else {
        stall_job(job);
      }
      return true;
    }
    if (!std::exchange(run.has_new_commit, false)) continue;
    if (const std::optional<EpochPlan> plan = plan_growth(make_state(), job)) {
      EXPECT_GT(plan->participants.size(), job.record.plan.participants.size());
      start_epoch(job, *plan, "growth");
      return true;
    }
  }
  return false;
}

bool SimulatedQueue::advance_queue() {
  const SchedulingState state = make_state();
  const QueueAction action = select_queue_action(state);
  if (const auto* start = std::get_if<StartJob>(&action)) {
    std::vector<const Job*> jobs = snapshot_.list_jobs_with_epoch();
    DiskDemand disk{start->job.record.specification.storage_bytes};
    for (const Job* job : jobs) disk.stored_bytes += job->record.specification.storage_bytes;
    EXPECT_TRUE(jobs.empty() || disk.stored_bytes <= free_disk_bytes ||
                disk.fits_disks(view.nodes.size(), state.free_disk_bytes));
    start_epoch(start->job, start->plan, start->job.record.interruption);
  } else if (const auto* interruption = std::get_if<InterruptJobs>(&action)) {
    const std::string cause = describe_interruption(interruption->job->name);
    for (const Job& job : interruption->requeued_jobs) write_record(job, job.record);
    if (const auto& shrunk = interruption->shrunk_job) start_epoch(shrunk->job, shrunk->plan, cause);
  } else if (const auto* stall = std::get_if<StallJob>(&action)) {
    stall_job(stall->job);
  } else if (const auto* update = std::get_if<UpdateWaitingJob>(&action)) {
    write_record(update->job, update->job.record);
  } else {
    const auto is_queued = [](const auto& entry) { return entry.second->record.state == JobState::kQueued; };
    EXPECT_FALSE(snapshot_.list_jobs_with_epoch().empty() && std::ranges::any_of(snapshot_.jobs, is_queued));
    return false;
  }
  return true;
}

void SimulatedQueue::start_epoch(const Job& job, const EpochPlan& plan, const std::string& cause) {
  for (const Participant& worker : plan.participants) EXPECT_TRUE(view.is_healthy(worker.node));
  EXPECT_GE(get_plan_memory(plan, view), job.record.get_required_memory());
  const std::vector<Rank> shard_ranks = plan.get_shard_ranks();
  Rank rank_count = 0;
  for (const Participant& worker : plan.participants) rank_count += worker.rank_count;
  EXPECT_EQ(rank_count + std::ranges::count(shard_ranks, kNoRank), plan.shard_count);
  write_record(job, begin_epoch(job, plan, {}, cause, now_));
}

void SimulatedQueue::stall_job(const Job& job) {
  retries_[job.id].retry_time = now_ + 1;
  if (std::optional<JobRecord> record = stall_for_memory(job, "", view))
    write_record(job, std::move(*record));
}

void SimulatedQueue::write_record(Job job, JobRecord record) {
  if (remaining_write_count_ == 0) return;
  --remaining_write_count_;
  job.record = std::move(record);
  job.revision = ++snapshot_.revision;
  Run& run = runs_.at(job.name);
  run = {run.workload, run.committed_seconds, 0, run.workload.load_seconds};
  snapshot_.jobs[job.name] = std::make_shared<Job>(job);
  check_invariants();
}

void SimulatedQueue::check_invariants() const {
  std::set<NodeId> busy_nodes;
  for (const Job* job : snapshot_.list_jobs_with_epoch()) {
    for (const NodeId node_id : job->record.plan.get_node_ids())
      EXPECT_TRUE(busy_nodes.insert(node_id).second) << "two epochs share node " << node_id;
  }
}

}  // namespace dfamin
