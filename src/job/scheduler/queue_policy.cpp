#include "job/scheduler/queue_policy.h"

#include <numeric>

#include "job/records/queue_order.h"

namespace dfamin {
namespace {

/// The retries of a stalled job leave a job of lower priority this long to make progress.
constexpr double kMinEpochSecondsBeforeRetry = 60;
/// A deferred job that has run for this long yields to higher priorities again.
constexpr double kTimeSliceSeconds = 15;
/// Each interruption makes a job repeat its work up to a commit, which must not take most of its time.
constexpr double kMinFirstCommitFactor = 2;
/// Most jobs of one worker end within this time, so a larger job waits for their nodes.
constexpr double kShortJobSeconds = 2;

std::size_t count_workers(const std::optional<EpochPlan>& plan) {
  return plan ? plan->participants.size() : 0;
}

class QueuePolicy {
 public:
  explicit QueuePolicy(const SchedulingState& state)
      : state_(state),
        oldest_job_(find_oldest_job(state.snapshot)),
        order_(state.snapshot,
               oldest_job_ != nullptr && has_ended_deferral(*oldest_job_) ? nullptr : oldest_job_),
        running_jobs_(state.snapshot.list_jobs_with_epoch()) {
    std::ranges::sort(running_jobs_, std::greater(), [&](const Job* job) { return order_.get_key(*job); });
  }

  QueueAction select_action() const {
    if (needs_deferral()) {
      Job job = *oldest_job_;
      job.record.deferred_at = state_.unix_time;
      return UpdateWaitingJob{std::move(job)};
    }
    bool is_queue_blocked = false;
    for (const auto& [job, is_last] : list_waiting_jobs()) {
      Job retried_job = *job;
      const RetryState retry = get_retry_state(*job);
      expire_shortages(retried_job.record, retry, state_.view, state_.now);
      retried_job.record.has_overtaken = is_queue_blocked;
      const NodeDemand demand(state_, retried_job);
      if (!demand.fits_cluster()) return StallJob{std::move(retried_job)};
      // Jobs that keep stalling could otherwise hold a node in turns for ever.
      if (!is_last || !is_queue_blocked) {
        QueueAction action = find_nodes(*job, retried_job, demand, !is_last);
        if (!std::holds_alternative<std::monostate>(action)) return action;
      }
      is_queue_blocked |= !is_last;
      if (job->record.state != JobState::kStalled) continue;
      if (std::optional<JobRecord> record = review_stalled_job(job->record, retry, state_.view, state_.now)) {
        retried_job.record = std::move(*record);
        return UpdateWaitingJob{std::move(retried_job)};
      }
    }
    return {};
  }

 private:
  struct WaitingJob {
    const Job* job = nullptr;
    bool is_last = false;  ///< It keeps stalling, and only takes nodes that no other job awaits.
  };

  RetryState get_retry_state(const Job& job) const {
    return state_.retries.contains(job.id) ? state_.retries.at(job.id) : RetryState{};
  }

  bool has_ended_deferral(const Job& job) const {
    return job.record.has_epoch() && has_had_time_slice(state_.get_epoch_age(job));
  }

  /// Whether a job of higher priority has begun to keep the oldest job waiting.
  bool needs_deferral() const {
    if (oldest_job_ == nullptr || !oldest_job_->record.is_waiting()) return false;
    const JobRecord& record = oldest_job_->record;
    // A time in the future is from the clock of another coordinator.
    if (record.deferred_at != 0 && record.deferred_at < state_.unix_time + kMaxDeferralSeconds) return false;
    return std::ranges::any_of(state_.snapshot.jobs, [&](const auto& entry) {
      const JobRecord& other = entry.second->record;
      return (other.state == JobState::kQueued || other.has_epoch()) &&
             other.specification.priority > record.specification.priority;
    });
  }

  /// Omits the jobs whose pause has not ended.
  std::vector<WaitingJob> list_waiting_jobs() const {
    std::vector<WaitingJob> jobs;
    for (const auto& [name, job] : state_.snapshot.jobs) {
      if (!job->record.is_waiting()) continue;
      const RetryState retry = get_retry_state(*job);
      if (retry.retry_time <= state_.now) jobs.push_back({job.get(), retry.error_count > 0});
    }
    const auto sort_jobs = [&] {
      std::ranges::sort(jobs, {}, [&](const WaitingJob& entry) {
        return std::tuple(entry.is_last, entry.is_last ? get_retry_state(*entry.job).retry_time : 0,
                          order_.get_key(*entry.job));
      });
    };
    sort_jobs();
    // A queue that never empties must not end the retries of the jobs that it has overtaken.
    const auto overtaken = std::ranges::find_if(jobs, [&](const WaitingJob& entry) {
      return entry.is_last && order_.get_key(*entry.job) <= order_.get_key(*jobs[0].job);
    });
    if (overtaken != jobs.end() && state_.seconds_since_retry >= kShortageExpirySeconds) {
      overtaken->is_last = false;
      sort_jobs();
    }
    return jobs;
  }

  bool may_interrupt(const Job& job, const Job& running_job) const {
    if (order_.get_key(running_job) < order_.get_key(job)) return false;
    const std::int32_t priority = job.record.specification.priority;
    const std::int32_t running_priority = running_job.record.specification.priority;
    // Of two concurrent submissions, the one with the earlier position may be accepted after the other
    // starts.
    if (job.record.state == JobState::kQueued)
      return priority != running_priority || running_job.record.has_overtaken;
    const RetryState retry = get_retry_state(job);
    const double ready_seconds = retry.error_count > 0 ? state_.seconds_since_retry - kShortageExpirySeconds
                                                       : state_.now - retry.retry_time;
    return state_.unix_time - running_job.record.started_at < ready_seconds ||
           (priority > running_priority &&
            state_.get_epoch_age(running_job).has_lasted(kMinEpochSecondsBeforeRetry, kMinFirstCommitFactor));
  }

  /// Whether the disks fit `job` beside the running jobs, without those that have only nodes of `node_ids`.
  bool fits_disks(const Job& job, std::span<const NodeId> node_ids, const NodeDemand& demand) const {
    const std::set<NodeId> taken_nodes(node_ids.begin(), node_ids.end());
    std::vector<const Job*> jobs{&job};
    for (const Job* running_job : running_jobs_) {
      const std::vector<NodeId> workers = list_usable_workers(*running_job, demand);
      if (workers.empty() || !taken_nodes.contains(workers.back())) jobs.push_back(running_job);
    }
    return fit_disks_together(state_, jobs);
  }

  /// Rank 0 comes last.
  static std::vector<NodeId> list_usable_workers(const Job& running_job, const NodeDemand& demand) {
    std::vector<NodeId> node_ids = running_job.record.plan.get_node_ids();
    std::erase_if(node_ids, [&](NodeId node_id) { return !demand.can_use_node(node_id); });
    std::ranges::reverse(node_ids);
    return node_ids;
  }

  /// `retried_job` is `job` after expire_shortages.
  QueueAction find_nodes(const Job& job, const Job& retried_job, const NodeDemand& demand,
                         bool may_take_nodes) const {
    if (state_.free_disk_bytes.empty() && !running_jobs_.empty()) return {};
    // In the order in which the job takes them: the free ones, then those of the last running job, and so on.
    std::vector<NodeId> node_ids = demand.list_free_nodes();
    const std::size_t free_count = node_ids.size();
    std::vector<NodeId> awaited_nodes;
    for (const Job* running_job : running_jobs_) {
      const std::vector<NodeId> workers = list_usable_workers(*running_job, demand);
      if (may_take_nodes && may_interrupt(job, *running_job)) {
        node_ids.insert(node_ids.end(), workers.begin(), workers.end());
      } else if (running_job->record.plan.participants.size() == 1 &&
                 std::abs(state_.unix_time - running_job->record.started_at) < kShortJobSeconds) {
        awaited_nodes.insert(awaited_nodes.end(), workers.begin(), workers.end());
      }
    }
    const auto plan_start = [&](std::span<const NodeId> nodes) {
      std::optional<EpochPlan> plan = demand.plan_on_nodes(nodes);
      return plan && demand.is_enough_to_start(*plan) && fits_disks(job, nodes, demand) ? plan : std::nullopt;
    };
    const std::size_t worker_count = count_workers(plan_start(node_ids));
    if (worker_count == 0) return {};
    if (!awaited_nodes.empty()) {
      awaited_nodes.insert(awaited_nodes.end(), node_ids.begin(), node_ids.end());
      if (count_workers(demand.plan_on_nodes(awaited_nodes)) > worker_count) return {};
    }
    if (std::optional<EpochPlan> plan = plan_start(std::span(node_ids).first(free_count));
        count_workers(plan) >= worker_count && plan)
      return StartJob{retried_job, std::move(*plan)};

    std::vector<std::size_t> counts(node_ids.size() - free_count - 1);
    std::iota(counts.begin(), counts.end(), free_count + 1);
    const auto sufficient_count = std::ranges::partition_point(counts, [&](std::size_t count) {
      return count_workers(plan_start(std::span(node_ids).first(count))) < worker_count;
    });
    if (sufficient_count != counts.end()) node_ids.resize(*sufficient_count);
    std::set<NodeId> taken_nodes(node_ids.begin(), node_ids.end());
    // A job of one worker that yields its node may only turn that into a reserved one.
    for (const Job* running_job : running_jobs_) {
      const std::vector<Participant>& participants = running_job->record.plan.participants;
      if (count_reserved_nodes(state_.view) == 0 || participants.size() > 1 ||
          taken_nodes.erase(participants[0].node) == 0)
        continue;
      if (count_workers(plan_start(std::vector(taken_nodes.begin(), taken_nodes.end()))) >= worker_count)
        continue;
      taken_nodes.insert(participants[0].node);
      break;
    }
    return interrupt_jobs(job, taken_nodes);
  }

  QueueAction interrupt_jobs(const Job& job, const std::set<NodeId>& taken_nodes) const {
    InterruptJobs action{&job};
    for (const Job* running_job : running_jobs_) {
      std::vector<NodeId> kept_nodes = running_job->record.plan.get_node_ids();
      if (std::erase_if(kept_nodes, [&](NodeId node_id) { return taken_nodes.contains(node_id); }) == 0)
        continue;
      Job interrupted_job = *running_job;
      if (has_ended_deferral(*running_job)) interrupted_job.record.deferred_at = 0;
      if (std::optional<EpochPlan> plan = plan_shrinking(*running_job, kept_nodes);
          plan && !action.shrunk_job) {
        action.shrunk_job = {std::move(interrupted_job), std::move(*plan)};
      } else {
        interrupted_job.record = requeue_job(interrupted_job.record, describe_interruption(job.name));
        action.requeued_jobs.push_back(std::move(interrupted_job));
      }
    }
    if (action.requeued_jobs.empty() && !action.shrunk_job) return {};
    return action;
  }

  std::optional<EpochPlan> plan_shrinking(const Job& running_job, std::vector<NodeId> kept_nodes) const {
    if (kept_nodes.empty()) return std::nullopt;
    const NodeDemand demand(state_, running_job);
    if (!demand.fits_cluster()) return std::nullopt;
    std::erase_if(kept_nodes, [&](NodeId node_id) { return !demand.can_use_node(node_id); });
    std::optional<EpochPlan> plan = demand.plan_on_nodes(kept_nodes);
    return plan && demand.is_enough_to_continue(*plan) ? plan : std::nullopt;
  }

  const SchedulingState& state_;
  const Job* oldest_job_;
  QueueOrder order_;
  std::vector<const Job*> running_jobs_;  ///< The last in `order_` comes first.
};

}  // namespace

bool has_had_time_slice(const EpochAge& age) {
  return age.has_lasted(kTimeSliceSeconds, kMinFirstCommitFactor);
}

QueueAction select_queue_action(const SchedulingState& state) { return QueuePolicy(state).select_action(); }

}  // namespace dfamin
