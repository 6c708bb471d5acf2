#include "job/records/job_record.h"

#include <fmt/core.h>

#include <chrono>

#include "base/format_version.h"
#include "shard/placement.h"

namespace dfamin {
namespace {

constexpr FormatVersion kRecordFormat{"job record", 2, 1};  // Version 2 adds fields that have defaults.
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

void JobRecord::add_recovery(Recovery recovery) {
  if (recoveries.size() == kMaxRecoveryEntries) recoveries.erase(recoveries.begin());
  recoveries.push_back(std::move(recovery));
  ++recovery_count;
}

void JobRecord::stall_job(const std::string& stall_reason, const std::string& interruption_cause) {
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

std::string truncate_message(const std::string& message) {
  return message.size() > kMaxMessageLength ? message.substr(0, kMaxMessageLength) + "..." : message;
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
