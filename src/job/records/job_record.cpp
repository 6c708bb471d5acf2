#include "job/records/job_record.h"

#include <fmt/core.h>

#include <chrono>

#include "base/format_version.h"
#include "shard/placement.h"

namespace dfamin {
namespace {

/// Later versions add fields that have defaults, and ignore some that only guided the scheduler.
constexpr FormatVersion kRecordFormat{"job record", 4, 1};
constexpr std::size_t kMaxRecoveryEntries = 64;
constexpr std::size_t kMaxMessageLength = 400;

}  // namespace

std::string_view get_state_name(JobState state) {
  constexpr std::array kNames = {"uploading", "queued", "running",  "stalled",
                                 "complete",  "failed", "cancelled"};
  return kNames.at(static_cast<std::size_t>(state));
}

double get_unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::vector<NodeId> EpochPlan::get_node_ids() const {
  std::vector<NodeId> node_ids(participants.size());
  std::ranges::transform(participants, node_ids.begin(), &Participant::node);
  return node_ids;
}

std::vector<Rank> EpochPlan::get_shard_ranks() const {
  std::vector<Rank> shard_ranks(shard_count, kNoRank);
  Rank rank = 0;
  for (const Participant& participant : participants) {
    for (Rank index = 0; index < participant.rank_count; ++index) {
      shard_ranks.at(participant.first_shard + index) = rank++;
    }
  }
  return shard_ranks;
}

void JobSpecification::discard_grouping() {
  if (!has_shards() || needs_grouping()) return;
  initial_checkpoint = shards.records;
  shards.mapping = {};
  if (shards.grouping_demand.memory_bytes != 0) set_demand(shards.grouping_demand);
}

void JobSpecification::set_demand(const JobDemand& demand) {
  memory_bytes = demand.memory_bytes;
  in_memory_bytes = demand.in_memory_bytes;
  storage_bytes = demand.storage_bytes;
  extra_storage_bytes = demand.extra_storage_bytes;
  scratch_bytes = demand.scratch_bytes;
}

void JobRecord::add_recovery(Recovery recovery) {
  if (recoveries.size() == kMaxRecoveryEntries) recoveries.erase(recoveries.begin());
  recoveries.push_back(std::move(recovery));
  ++recovery_count;
}

void JobRecord::correct_recoveries(std::uint32_t discarded_round, std::uint32_t round) {
  for (auto entry = recoveries.rbegin();
       entry != recoveries.rend() && entry->resumed_from_round == discarded_round; ++entry)
    entry->resumed_from_round = round;
}

void JobRecord::stall_job(const std::string& stall_reason, const std::string& interruption_cause,
                          double retry_time) {
  retry_at = retry_time;
  is_requeued = false;
  state = JobState::kStalled;
  reason = truncate_message(stall_reason);
  interruption = truncate_message(interruption_cause);
  plan = {};
}

void JobRecord::end_job(JobState final_state, const std::string& final_reason) {
  state = final_state;
  reason = truncate_message(final_reason);
  plan = {};
  finished_at = get_unix_time();
}

CheckpointRef ProgressRecord::get_resume_checkpoint() const {
  if (checkpoint.size == 0 && !fallback_checkpoints.empty()) return fallback_checkpoints.back();
  return {checkpoint, committed_round, checkpoint_phase};
}

void ProgressRecord::record_commit(const CheckpointRef& committed, Revision epoch) {
  const CheckpointRef previous = get_resume_checkpoint();
  std::erase_if(fallback_checkpoints,
                [&](const CheckpointRef& entry) { return entry.phase >= previous.phase; });
  if (previous.segment.size != 0 && previous.phase < committed.phase)
    fallback_checkpoints.push_back(previous);
  checkpoint = committed.segment;
  committed_round = committed.round;
  checkpoint_phase = committed.phase;
  checkpoint_epoch = epoch;
}

ProgressRecord ProgressRecord::make_next_attempt() const {
  return {.latest_save_number = latest_save_number,
          .advanced_at = advanced_at,
          .phase_seconds = phase_seconds,
          .usage = {.node_delays = usage.node_delays}};
}

void attribute_load_to_grouping(std::map<std::string, double>& phase_seconds) {
  if (const auto load = phase_seconds.extract(std::string(get_phase_name(Phase::kLoad))))
    phase_seconds[std::string(kGroupingPhaseName)] += load.mapped();
}

double sum_computing_seconds(const std::map<std::string, double>& phase_seconds) {
  double seconds = 0;
  for (int index = 0; index < static_cast<int>(Phase::kDone); ++index) {
    const auto entry = phase_seconds.find(std::string(get_phase_name(static_cast<Phase>(index))));
    if (entry != phase_seconds.end()) seconds += entry->second;
  }
  return seconds;
}

std::string truncate_message(const std::string& message) {
  return message.size() > kMaxMessageLength ? message.substr(0, kMaxMessageLength) + "..." : message;
}

void to_json(nlohmann::json& json, const Milestone& milestone) {
  json = {milestone.phase, milestone.round, milestone.block_count, milestone.seconds};
}

void from_json(const nlohmann::json& json, Milestone& milestone) {
  milestone = {json.at(0), json.at(1), json.at(2), json.at(3)};
}

void to_json(nlohmann::json& json, const Participant& participant) {
  json = {participant.node, participant.incarnation, participant.first_shard, participant.rank_count};
}

void from_json(const nlohmann::json& json, Participant& participant) {
  participant = {json.at(0), json.at(1), json.at(2), json.at(3)};
}

std::string encode_record(nlohmann::json fields) {
  fields["version"] = kRecordFormat.current;
  return fields.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

nlohmann::json decode_record(const std::string& text) {
  auto fields = nlohmann::json::parse(text);
  kRecordFormat.require_readable(fields.value("version", 0U));
  return fields;
}

}  // namespace dfamin
