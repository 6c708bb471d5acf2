#include "job/records/queue_order.h"

namespace dfamin {

const Job* find_oldest_job(const JobSnapshot& snapshot) {
  const auto get_key = [](const Job& job) {
    return std::pair(job.record.specification.queue_position, job.id);
  };
  const Job* oldest = nullptr;
  for (const auto& [name, job] : snapshot.jobs) {
    const JobRecord& record = job->record;
    const bool is_runnable = record.state == JobState::kQueued || record.has_epoch() ||
                             (record.state == JobState::kStalled && record.is_requeued);
    if (is_runnable && (oldest == nullptr || get_key(*job) < get_key(*oldest))) oldest = job.get();
  }
  return oldest;
}

QueueOrder::QueueOrder(const JobSnapshot& snapshot, const Job* deferred_job) {
  if (deferred_job == nullptr || deferred_job->record.deferred_at == 0) return;
  promoted_key_ = get_key(*deferred_job);
  for (const auto& [name, job] : snapshot.jobs) {
    if (job->record.has_ended() ||
        job->record.submitted_at <= deferred_job->record.deferred_at + kMaxDeferralSeconds)
      continue;
    const auto [negated_priority, position, job_id] = get_key(*job);
    promoted_key_ = std::min(promoted_key_, {negated_priority, position, 0});
  }
  promoted_job_id_ = deferred_job->id;
}

QueueOrder::Key QueueOrder::get_key(const Job& job) const {
  if (job.id == promoted_job_id_) return promoted_key_;
  const JobSpecification& specification = job.record.specification;
  return {-std::int64_t{specification.priority}, specification.queue_position, job.id};
}

}  // namespace dfamin
