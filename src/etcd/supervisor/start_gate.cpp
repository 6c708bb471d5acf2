#include "etcd/supervisor/start_gate.h"

#include <fmt/format.h>

#include <algorithm>

namespace dfamin {
namespace {

bool holds_log_of(const VoterReport& report, const KnownMember& member) {
  return report.node_id == member.address.id && report.disk != DiskState::kEmpty &&
         (member.member_id == 0 || member.member_id == report.log.member_id);
}

bool starts_before(const VoterReport& peer, const VoterReport& self) {
  return peer.is_running || peer.disk == DiskState::kIntact ||
         std::pair(peer.log.position, self.node_id) > std::pair(self.log.position, peer.node_id);
}

}  // namespace

std::optional<std::string> find_start_obstacle(const VoterReport& self,
                                               const std::vector<VoterReport>& peers) {
  const VoterReport& newest = find_newest_report(self, peers);
  const auto own_member = std::ranges::find_if(
      newest.members, [&](const KnownMember& member) { return holds_log_of(self, member); });
  if (own_member == newest.members.end()) return "its member is not in the most recent member list";

  std::size_t voter_count = 1;
  std::size_t uncertain_count = self.disk == DiskState::kReplaced ? 1 : 0;
  bool has_rebooted_voter = self.disk == DiskState::kRebooted;
  std::size_t preceding_count = 0;
  std::vector<NodeId> silent_voters;
  for (const KnownMember& member : newest.members) {
    if (member.is_learner || member.address.id == self.node_id) continue;
    ++voter_count;
    const auto peer = std::ranges::find(peers, member.address.id, &VoterReport::node_id);
    const bool has_log = peer != peers.end() && holds_log_of(*peer, member);
    if (peer == peers.end()) silent_voters.push_back(member.address.id);
    if (!has_log || peer->disk == DiskState::kReplaced) ++uncertain_count;
    if (has_log && peer->disk == DiskState::kRebooted) has_rebooted_voter = true;
    if (has_log && starts_before(*peer, self)) ++preceding_count;
  }
  if (has_rebooted_voter) ++uncertain_count;
  const std::size_t quorum_size = voter_count / 2 + 1;
  // Once all voters have answered, waiting cannot produce a more complete log.
  if (uncertain_count >= quorum_size && !silent_voters.empty()) {
    return fmt::format("the unreachable voters {} may hold newer writes", fmt::join(silent_voters, ", "));
  }
  const auto is_ahead = [&](const VoterReport& peer) { return peer.log.position > self.log.position; };
  if (preceding_count >= quorum_size && std::ranges::any_of(peers, is_ahead))
    return "voters with more complete logs start first";
  return std::nullopt;
}

bool is_voter_new(const VoterReport& report) {
  // A new member writes its initial configuration in term 1. Every elected leader has a later term.
  return !report.has_joined && !report.has_leader && report.log.position.term <= 1;
}

const VoterReport& find_newest_report(const VoterReport& self, const std::vector<VoterReport>& peers) {
  const VoterReport* newest = &self;
  for (const VoterReport& peer : peers) {
    if (peer.disk != DiskState::kEmpty && !peer.members.empty() && peer.log.position > newest->log.position)
      newest = &peer;
  }
  return *newest;
}

}  // namespace dfamin
