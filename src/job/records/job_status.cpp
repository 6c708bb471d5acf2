#include "job/records/job_status.h"

#include "automaton/digest.h"
#include "job/records/queue_order.h"

namespace dfamin {
namespace {

nlohmann::json include_if(bool condition, nlohmann::json value) {
  return condition ? std::move(value) : nlohmann::json();
}

/// Whether the job computes, and its progress record is of this epoch.
bool is_progress_current(const Job& job) {
  return job.record.has_epoch() && job.progress_revision > job.revision;
}

/// Divides the time from the creation of the job to its end, or to `now`. The times come from the clocks of
/// different machines, so a difference may be slightly negative.
std::map<std::string, double> collect_phase_seconds(const Job& job, double now) {
  const JobRecord& record = job.record;
  const double end_time = record.has_ended() ? record.finished_at : now;
  const auto measure_interval = [&](double from, double to) {
    return std::max(0.0, (to > 0 ? to : end_time) - from);
  };
  std::map<std::string, double> seconds = job.progress.phase_seconds;
  if (record.started_at > 0) {
    const double idle_seconds = measure_interval(job.get_last_activity_time(), end_time);
    const Phase phase = job.progress.current.phase;
    const std::string phase_name(get_phase_name(std::min(phase, Phase::kVerification)));
    seconds["queue"] = record.requeued_seconds + (record.state == JobState::kQueued ? idle_seconds : 0);
    if (is_progress_current(job)) seconds[phase_name] += idle_seconds;
    double other_seconds = measure_interval(record.started_at, end_time);
    for (const auto& entry : seconds) other_seconds -= entry.second;
    // Without an interruption, the rest is the start of the ranks, or the work before a cancellation.
    const bool was_interrupted = record.recovery_count > 0 || !record.interruption.empty();
    seconds[was_interrupted         ? "outage"
            : phase == Phase::kDone ? "load"
                                    : phase_name] += std::max(0.0, other_seconds);
  }
  if (record.specification.needs_grouping()) attribute_load_to_grouping(seconds);
  seconds["upload"] = measure_interval(record.created_at, record.submitted_at);
  if (record.submitted_at > 0) seconds["queue"] += measure_interval(record.submitted_at, record.started_at);
  return seconds;
}

/// An estimate expires when the job misses it.
nlohmann::json count_down(double seconds_left, double elapsed_seconds) {
  return include_if(seconds_left > elapsed_seconds, seconds_left - elapsed_seconds);
}

nlohmann::json describe_step(const StepRecord& step, double idle_seconds) {
  return {{"name", include_if(!step.name.empty(), step.name)},
          {"fraction", include_if(step.fraction >= 0, step.fraction)},
          {"seconds_left", count_down(step.seconds_left, idle_seconds)},
          {"exchange_count", step.exchange_count}};
}

nlohmann::json find_queue_position(const Job& job, const JobSnapshot& snapshot) {
  if (job.get_state() != JobState::kQueued) return {};
  const QueueOrder order(snapshot, find_oldest_job(snapshot));
  // As in select_queue_action, a job that was paused by errors goes last.
  const auto get_key = [&](const Job& queued_job) {
    return std::pair(queued_job.record.retry_at, order.get_key(queued_job));
  };
  const auto is_ahead = [&](const auto& entry) {
    return entry.second->get_state() == JobState::kQueued && get_key(*entry.second) < get_key(job);
  };
  return 1 + std::ranges::count_if(snapshot.jobs, is_ahead);
}

const std::string& select_reason(const Job& job) {
  if (job.record.state == JobState::kUploading) return job.upload_error;
  return job.get_state() == job.record.state && !job.record.reason.empty() ? job.record.reason
                                                                           : job.refused_submission;
}

/// Release 0.4.0 sealed a job despite an unconfirmed upload, and only withheld its result.
std::string describe_refused_input(const Job& job) {
  if (!job.refused_input.empty() || !job.has_unconfirmed_upload || job.record.submitted_at == 0)
    return job.refused_input;
  return "under release 0.4.0, an upload died before it was compared with the job's input; a submit that "
         "identifies the input clears this";
}

/// Until the records are grouped, the job has only a guess of its size.
void add_shard_fields(const JobSpecification& specification, nlohmann::json& status) {
  const ShardSpecification& shards = specification.shards;
  const bool is_grouped = shards.mapping.size != 0;
  const bool has_digests = shards.table_digests != TableDigests{};
  status.update(
      {{"shard_count", include_if(specification.has_shards(), shards.shape.shard_count)},
       {"id_count", include_if(is_grouped, shards.id_count)},
       {"label_count", include_if(is_grouped, shards.label_count)},
       {"state_id_digest", include_if(has_digests, format_digest(shards.table_digests.state_ids))},
       {"label_table_digest", include_if(has_digests, format_digest(shards.table_digests.label_table))},
       {"has_invalid_input", shards.is_invalid}});
  if (!specification.needs_grouping()) return;
  status["state_count"] = 0;
  if (!status.at("phase").is_null()) status["phase"] = kGroupingPhaseName;
}

}  // namespace

nlohmann::json describe_job(const Job& job, const JobSnapshot& snapshot, double now) {
  const JobRecord& record = job.record;
  const ProgressRecord& progress = job.progress;
  const std::string& reason = select_reason(job);
  const std::string refused_input = describe_refused_input(job);
  const bool is_complete = record.state == JobState::kComplete;
  const bool has_started = record.started_at > 0;
  const std::vector<NodeId> workers =
      record.has_epoch() ? record.plan.get_node_ids() : progress.usage.workers;
  const std::map<std::string, double> phase_seconds = collect_phase_seconds(job, now);
  double elapsed_seconds = 0;
  for (const auto& entry : phase_seconds) elapsed_seconds += entry.second;
  const double idle_seconds = std::max(0.0, now - progress.advanced_at);
  const TimeEstimate estimate =
      record.has_epoch()
          ? estimate_time_left(snapshot.history, job, sum_computing_seconds(phase_seconds),
                               is_progress_current(job) ? progress.seconds_left - idle_seconds : -1)
          : TimeEstimate{};
  nlohmann::json status = {
      {"name", job.name},
      {"job_id", job.id},
      {"revision", job.get_status_revision()},
      {"state", get_state_name(job.get_state())},
      {"reason", include_if(!reason.empty(), reason)},
      {"refused_input", include_if(!refused_input.empty(), refused_input)},
      {"refused_submission", include_if(!job.refused_submission.empty(), job.refused_submission)},
      {"is_digest_ambiguous", job.is_digest_ambiguous},
      {"has_digest_collision", job.has_digest_collision},
      {"requires_job_id", record.requires_job_id},
      {"records_symbol_names", record.records_symbol_names},
      {"digest_formula", record.digest_formula},
      {"id_bits", record.specification.id_width},
      {"priority", record.specification.priority},
      {"queue_position", find_queue_position(job, snapshot)},
      {"phase", include_if(has_started, get_phase_name(progress.current.phase))},
      {"step", include_if(is_progress_current(job), describe_step(progress.step, idle_seconds))},
      {"phase_seconds", phase_seconds},
      {"elapsed_seconds", elapsed_seconds},
      {"seconds_left", include_if(estimate.seconds_left > 0, estimate.seconds_left)},
      {"reference_job", include_if(!estimate.reference_name.empty(), estimate.reference_name)},
      {"last_progress_at", include_if(progress.advanced_at > 0, progress.advanced_at)},
      {"last_checkpoint_at", include_if(progress.committed_at > 0, progress.committed_at)},
      {"phase_bytes_sent", progress.usage.phase_bytes_sent},
      {"round", std::max(progress.current.round, progress.committed_round)},
      {"committed_round", progress.committed_round},
      {"attempt", record.attempt},
      {"recovery_count", record.recovery_count},
      {"recoveries", record.recoveries},
      {"state_count", record.specification.shape.state_count},
      {"symbol_count", record.specification.shape.symbol_count},
      {"reached_state_count",
       include_if(progress.current.phase == Phase::kReachability, progress.current.reached_state_count)},
      {"block_count", progress.current.block_count},
      {"blocks_by_round", progress.blocks_by_round},
      {"numbering_digest", include_if(has_started, format_digest(progress.current.numbering_digest))},
      {"worker_count", workers.size()},
      {"workers", workers},
      {"slow_nodes", record.has_epoch() ? progress.usage.slow_nodes : std::vector<NodeId>()},
      {"node_delays", progress.usage.node_delays},
      {"excluded_nodes", record.excluded_nodes},
      {"bytes_sent", progress.usage.bytes_sent},
      {"peak_memory_bytes", progress.usage.peak_memory_bytes},
      {"input_digest",
       include_if(record.specification.has_input_digest, format_digest(record.specification.input_digest))},
      {"reachable_state_count", include_if(record.reachable_state_count > 0, record.reachable_state_count)},
      {"version", include_if(!record.result_version.empty(), record.result_version)},
      {"input_bytes", record.specification.input_bytes},
      {"created_at", record.created_at},
      {"submitted_at", include_if(record.submitted_at > 0, record.submitted_at)},
      {"finished_at", include_if(record.has_ended(), record.finished_at)},
      {"minimal_state_count", include_if(is_complete, record.minimal_shape.state_count)},
      {"minimal_start_state", include_if(is_complete, record.minimal_shape.start_state)},
      {"digest", include_if(is_complete, format_digest(record.digest))},
  };
  add_shard_fields(record.specification, status);
  return status;
}

void add_upload_progress(const UploadProgress& upload, nlohmann::json& status) {
  status["symbol_count"] = upload.shape.symbol_count;
  if (upload.has_shards) {
    status["shard_count"] = upload.shape.state_count;
    status["finished_shard_count"] = upload.finished_row_count;
  } else {
    status["state_count"] = upload.shape.state_count;
    status["uploaded_state_count"] = upload.row_count;
    status["finished_state_count"] = upload.finished_row_count;
  }
  status["last_progress_at"] = include_if(upload.activity_time > 0, upload.activity_time);
}

}  // namespace dfamin
