#include "job/records/job_status.h"

#include "automaton/digest.h"

namespace dfamin {
namespace {

nlohmann::json include_if(bool condition, nlohmann::json value) {
  return condition ? std::move(value) : nlohmann::json();
}

std::map<std::string, double> collect_phase_seconds(const Job& job) {
  const JobRecord& record = job.record;
  std::map<std::string, double> seconds = job.progress.phase_seconds;
  // These times come from the clocks of different machines.
  if (record.submitted_at > 0) seconds["upload"] = std::max(0.0, record.submitted_at - record.created_at);
  if (record.started_at > 0) seconds["queue"] = std::max(0.0, record.started_at - record.submitted_at);
  return seconds;
}

nlohmann::json find_queue_position(const Job& job, const JobSnapshot& snapshot) {
  const auto is_ahead = [&](const auto& entry) {
    const JobRecord& other = entry.second->record;
    return other.state == JobState::kQueued &&
           other.specification.get_queue_key() < job.record.specification.get_queue_key();
  };
  return include_if(job.record.state == JobState::kQueued,
                    1 + std::ranges::count_if(snapshot.jobs, is_ahead));
}

}  // namespace

nlohmann::json describe_job(const Job& job, const JobSnapshot& snapshot) {
  const JobRecord& record = job.record;
  const ProgressRecord& progress = job.progress;
  // A job that stalled on errors retries in new epochs, and runs again once one of them commits.
  const bool has_resumed = record.state == JobState::kStalled && progress.checkpoint_epoch == job.revision;
  const bool is_complete = record.state == JobState::kComplete;
  const bool has_started = record.started_at > 0;
  const std::vector<NodeId> workers =
      record.has_epoch() ? record.plan.get_node_ids() : progress.usage.workers;
  return {
      {"name", job.name},
      {"job_id", job.id},
      {"revision", std::max(job.revision, job.progress_revision)},
      {"state", get_state_name(has_resumed ? JobState::kRunning : record.state)},
      {"reason", include_if(!record.reason.empty() && !has_resumed, record.reason)},
      {"priority", record.specification.priority},
      {"queue_position", find_queue_position(job, snapshot)},
      {"phase", include_if(has_started, get_phase_name(progress.current.phase))},
      {"phase_seconds", collect_phase_seconds(job)},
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
}

}  // namespace dfamin
