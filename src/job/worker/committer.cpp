#include "job/worker/committer.h"

#include <xxhash.h>

#include "base/program_version.h"
#include "engine/engine.h"
#include "refine/options.h"
#include "storage/storage_service.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

/// With the time to store the log and the checkpoint, a commit then lags by under 2 s.
constexpr double kCheckpointIntervalSeconds = 0.7;
/// On many nodes the writes of a checkpoint delay several exchanges. Commits still lag by under 2 s.
constexpr double kLargeJobCheckpointIntervalSeconds = 1.2;
constexpr std::size_t kLargeJobNodeCount = 64;
constexpr double kProgressIntervalSeconds = 0.5;
/// A job that ends sooner writes only its result.
constexpr double kMinCommitIntervalSeconds = 0.1;
constexpr double kMaxCommitsPerSecond = 50;
constexpr double kWriteFailureTimeoutSeconds = 10;

std::uint32_t find_latest_save_number(const Checkpoint& checkpoint) {
  std::uint32_t number = 0;
  for (const SegmentRef& segment : list_data_segments(checkpoint))
    number = std::max(number, get_save_number(segment));
  return number;
}

void log_outcome(const Job& job) {
  for (const auto& [phase, bytes_sent] : job.progress.usage.phase_bytes_sent) {
    if (!job.progress.phase_seconds.contains(phase)) continue;
    spdlog::info("event=phase_summary job={} phase={} seconds={:.3f} mean_bytes_sent={} max_bytes_sent={}",
                 job.name, phase, job.progress.phase_seconds.at(phase), bytes_sent.mean, bytes_sent.max);
  }
  spdlog::info("event=attempt_ended job={} state={} round={} minimal_state_count={} recovery_count={}",
               job.name, get_state_name(job.record.state), job.progress.committed_round,
               job.record.minimal_shape.state_count, job.record.recovery_count);
}

}  // namespace

double get_min_commit_interval(std::size_t running_job_count) {
  return std::max(kMinCommitIntervalSeconds, static_cast<double>(running_job_count) / kMaxCommitsPerSecond);
}

Committer::Committer(EtcdClient& etcd, SegmentStore& store, const Job& job,
                     std::function<std::size_t()> count_running_jobs)
    : etcd_(etcd),
      store_(store),
      name_(job.name),
      epoch_record_(job.record),
      resumed_round_(job.progress.get_resume_checkpoint().round),
      count_running_jobs_(std::move(count_running_jobs)),
      pending_{job.progress},
      job_(job),
      checkpoint_writer_(store, Retention::kCheckpoint),
      task_("committing job " + job.name, 100ms, [this] { publish_if_due(); }) {}

void Committer::set_resumed_checkpoint(ByteSpan encoded) {
  stored_checksum_ = XXH3_64bits(encoded.data(), encoded.size());
}

void Committer::report_progress(const Progress& progress) {
  const std::lock_guard lock(mutex_);
  if (progress.phase != pending_.progress.current.phase) {
    spdlog::info("event=phase_started job={} phase={} round={} block_count={}", name_,
                 get_phase_name(progress.phase), progress.round, progress.block_count);
  }
  meter_.record_progress(progress, get_clock_seconds());
}

void Committer::report_step(const Step& step) {
  const std::lock_guard lock(mutex_);
  meter_.record_step(step, get_clock_seconds());
}

bool Committer::poll_checkpoint_timer() {
  const double now = get_clock_seconds();
  const std::lock_guard lock(mutex_);
  const bool is_large_job = epoch_record_.plan.participants.size() >= kLargeJobNodeCount;
  const double interval = is_large_job ? kLargeJobCheckpointIntervalSeconds : kCheckpointIntervalSeconds;
  if (now < checkpoint_clock_ + std::max(interval, min_interval_seconds_)) return false;
  checkpoint_clock_ = now;
  return true;
}

void Committer::commit_checkpoint(const Checkpoint& checkpoint) {
  auto copy = std::make_shared<const Checkpoint>(checkpoint);
  const std::lock_guard lock(mutex_);
  pending_.checkpoint = std::move(copy);
  task_.request_run();
}

void Committer::report_usage(UsageSummary usage, std::uint64_t operation_count) {
  const std::lock_guard lock(mutex_);
  if (pending_.final_record) return;
  set_usage(std::move(usage));
  meter_.record_operation_count(operation_count, get_clock_seconds());
}

void Committer::complete_job(const Checkpoint& result, const SegmentRef& manifest, UsageSummary usage) {
  report_progress(result.progress);
  JobRecord record = epoch_record_;
  record.result = manifest;
  record.specification.shards.table_digests = result.table_digests;
  record.minimal_shape = result.quotient.output.shape;
  record.digest = result.digest;
  record.result_version = get_program_version();
  record.reachable_state_count = result.reachable_state_count;
  record.end_job(JobState::kComplete);

  const std::lock_guard lock(mutex_);
  set_usage(std::move(usage));
  pending_.checkpoint.reset();
  pending_.final_record = std::move(record);
  task_.request_run();
}

void Committer::complete_grouping(const JobSpecification& specification) {
  JobRecord record = epoch_record_;
  record.specification = specification;
  end_epoch(std::move(record));
}

void Committer::suspect_input(const InputFault& fault, const std::string& reason) {
  JobRecord record = epoch_record_;
  spdlog::info("event=input_suspected job={} attempt={} error=\"{}\"", name_, record.attempt, reason);
  if (std::exchange(record.specification.shards.suspected_fault, fault).kind != InputFaultKind::kNone)
    count_rejection(record, "the grouping has reported a fault that the records do not have");
  end_attempt(std::move(record));
}

void Committer::reject_input(const std::string& reason) {
  JobRecord record = epoch_record_;
  record.specification.shards.is_invalid = true;
  record.end_job(JobState::kFailed, reason);
  end_epoch(std::move(record));
}

void Committer::reject_result(const VerificationError& error) {
  JobRecord record = epoch_record_;
  count_rejection(record, error.what());
  if (!record.has_ended()) record.specification.discard_grouping();  // It may be the cause.
  end_attempt(std::move(record));
}

void Committer::count_rejection(JobRecord& record, const std::string& reason) const {
  spdlog::critical("event=verification_failed job={} attempt={} error=\"{}\"", name_, record.attempt, reason);
  if (++record.rejection_count >= kMaxSeedCount)
    record.end_job(JobState::kFailed,
                   fmt::format("verification failed in {} attempts: {}", kMaxSeedCount, reason));
}

void Committer::discard_checkpoint(const UnsupportedVersionError& error) {
  JobRecord record = epoch_record_;
  spdlog::warn("event=checkpoint_discarded job={} attempt={} error=\"{}\"", name_, record.attempt,
               error.what());
  record.rejection_count = 0;
  record.correct_recoveries(resumed_round_, 0);
  end_attempt(std::move(record));
}

void Committer::end_attempt(JobRecord record) {
  if (!record.has_ended()) ++record.attempt;
  end_epoch(std::move(record));
}

void Committer::end_epoch(JobRecord record) {
  if (!record.has_ended()) {
    record.state = JobState::kQueued;
    record.reason.clear();
    record.plan = {};
  }
  const std::lock_guard lock(mutex_);
  pending_.checkpoint.reset();
  pending_.final_record = std::move(record);
  task_.request_run();
}

EpochAge Committer::get_age(std::span<const JobSummary> history) const {
  const std::lock_guard lock(mutex_);
  const ProgressRecord& progress = pending_.progress;
  const TimeEstimate estimate =
      estimate_time_left(history, {.record = epoch_record_, .progress = progress},
                         sum_computing_seconds(progress.phase_seconds), progress.seconds_left);
  return {get_clock_seconds() - start_time_, age_.first_commit_seconds, age_.commit_count,
          estimate.seconds_left};
}

EpochError Committer::get_error() const {
  const std::lock_guard lock(mutex_);
  if (get_clock_seconds() < publish_time_ + kWriteFailureTimeoutSeconds) return {};
  return {write_error_, ErrorKind::kTransient};
}

void Committer::set_usage(UsageSummary usage) {
  usage.workers = epoch_record_.plan.get_node_ids();
  meter_.record_usage(std::move(usage));
}

void Committer::publish_if_due() {
  const double min_interval = get_min_commit_interval(count_running_jobs_());
  std::unique_lock lock(mutex_);
  min_interval_seconds_ = min_interval;
  const double interval =
      std::max(min_interval, pending_.checkpoint == stored_checkpoint_ ? kProgressIntervalSeconds : 0);
  if (is_epoch_over_ || (!pending_.final_record && get_clock_seconds() < publish_time_ + interval)) return;
  PendingWrite write = pending_;
  lock.unlock();
  try {
    write_records(std::move(write));
    lock.lock();
    publish_time_ = get_clock_seconds();
    meter_.record_write(publish_time_);
    write_error_.clear();
  } catch (const AbortedError&) {
    is_epoch_over_ = true;
  } catch (const std::exception& error) {
    lock.lock();
    write_error_ = fmt::format("cannot commit: {}", error.what());
    throw;
  }
}

std::optional<SegmentRef> Committer::store_checkpoint(const Checkpoint& checkpoint) {
  const Bytes encoded = encode_checkpoint(checkpoint);
  const std::uint64_t checksum = XXH3_64bits(encoded.data(), encoded.size());
  if (checksum == stored_checksum_) return std::nullopt;
  const SegmentRef segment = checkpoint_writer_.write_slices(encoded);
  stored_checksum_ = checksum;
  return segment;
}

void Committer::write_records(PendingWrite write) {
  if (write.checkpoint && write.checkpoint != stored_checkpoint_) {
    const Checkpoint& checkpoint = *write.checkpoint;
    const std::optional<SegmentRef> segment = store_checkpoint(checkpoint);
    stored_checkpoint_ = write.checkpoint;
    if (segment) {
      const Progress committed = checkpoint.progress;
      const std::uint32_t save_number = find_latest_save_number(checkpoint);
      const std::lock_guard lock(mutex_);
      pending_.progress.record_commit({*segment, committed.round, committed.phase}, job_.revision);
      pending_.progress.latest_save_number = std::max(pending_.progress.latest_save_number, save_number);
      pending_.progress.committed_at = get_unix_time();
      write.progress = pending_.progress;
      has_uncommitted_checkpoint_ = true;
    }
  }
  if (write.final_record && write.final_record->state == JobState::kQueued) {
    write.progress = write.progress.make_next_attempt();
    if (epoch_record_.specification.needs_grouping())
      attribute_load_to_grouping(write.progress.phase_seconds);
  } else if (write.final_record && write.final_record->state == JobState::kComplete) {
    write.progress.record_commit({write.final_record->result, write.progress.current.round, Phase::kDone},
                                 job_.revision);
    write.progress.committed_at = get_unix_time();
  }
  const UpdateOutcome outcome = update_job(etcd_, job_, {write.final_record, std::move(write.progress)});
  if (outcome == UpdateOutcome::kFenced) {
    spdlog::info("event=commit_fenced job={} epoch={}", name_, job_.revision);
    is_epoch_over_ = true;
  } else if (outcome == UpdateOutcome::kApplied && write.final_record) {
    log_outcome(job_);
    is_epoch_over_ = true;
  } else if (outcome == UpdateOutcome::kApplied && std::exchange(has_uncommitted_checkpoint_, false)) {
    const std::lock_guard lock(mutex_);
    if (age_.commit_count++ == 0) age_.first_commit_seconds = get_clock_seconds() - start_time_;
  }
}

}  // namespace dfamin
