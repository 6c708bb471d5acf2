#include "cluster/membership/fork_detector.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "config/node_files.h"

namespace dfamin {
namespace {

constexpr std::chrono::seconds kReadTimeout{1};
/// The other voters of the fork need its quorum for their own reads.
constexpr std::chrono::seconds kErasureDelay{2};

}  // namespace

void ForkDetector::detect_fork(bool is_connected) {
  const VoterList voters = discovery_.get_newest_voters();
  const NodeFiles files(config_);
  const bool has_member = std::filesystem::exists(files.etcd_directory / "member");
  if (confirmed_history_.contains(voters.history) ||
      (!has_member && (!is_connected || discovery_.get_history().contains(voters.history))))
    return;
  const std::optional<EtcdHistory> history = fetch_history(has_member);
  // An etcd of an earlier release has the only record of its jobs.
  if (!history || (has_member && !history->has_stored_records())) return;
  // The supervisor erases a member of an earlier generation.
  if (history->generation != voters.history.generation || history->contains(voters.history)) {
    confirmed_history_ = voters.history;
    return;
  }
  spdlog::warn(
      "event=fork_detected: etcd lacks change {} of the members, as after a rollback; joining the later "
      "voters",
      voters.history.member_changes.count);
  discovery_.exchange_voters(discovery_.list_voter_ids());
  std::this_thread::sleep_for(kErasureDelay);
  if (has_member) write_file_atomically(files.superseded_marker, "");
  confirmed_history_ = voters.history;
  discovery_.switch_history(voters);
}

/// A disconnected node may have adopted the later voters, so its client would not read from its own member.
std::optional<EtcdHistory> ForkDetector::fetch_history(bool has_member) const try {
  EtcdClient member({.endpoints = {config_.address.get_etcd_client_url()},
                     .credentials = config_.credentials,
                     .timeout = kReadTimeout});
  EtcdClient& etcd = has_member ? member : discovery_.get_etcd();
  const std::optional<KeyValue> entry = etcd.get_key(kMemberChangesKey);
  EtcdHistory history{etcd.get_generation()};
  if (entry) history.member_changes = nlohmann::json::parse(entry->value);
  return history;
} catch (const UnavailableError& error) {
  spdlog::debug("cannot read the history of etcd: {}", error.what());
  return std::nullopt;
}

}  // namespace dfamin
