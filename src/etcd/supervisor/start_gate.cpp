#include "etcd/supervisor/start_gate.h"

#include <fmt/format.h>

#include <algorithm>

namespace dfamin {
namespace {

bool holds_log_of(const VoterReport& report, const KnownMember& member) {
  return report.node_id == member.address.id && report.disk != DiskState::kEmpty &&
         (member.member_id == 0 || member.member_id == report.log.member_id);
}

bool has_node(const std::vector<KnownMember>& members, NodeId node_id) {
  return std::ranges::any_of(members,
                             [&](const KnownMember& member) { return member.address.id == node_id; });
}

bool starts_before(const VoterReport& peer, const VoterReport& self) {
  if (peer.is_yielding) return false;
  return peer.is_running || peer.disk == DiskState::kIntact ||
         std::pair(peer.log.position, self.node_id) > std::pair(self.log.position, peer.node_id);
}

/// A member counts votes by its own list. The quorums of two lists intersect only if those differ by one
/// voter.
bool has_obsolete_members(const VoterReport& self, const std::vector<VoterReport>& peers) {
  const VoterReport& newest = find_newest_report(self, peers);
  if (self.members.empty() || &newest == &self) return false;
  const auto is_unknown_voter = [&](const KnownMember& member) {
    return !member.is_learner && !has_node(self.members, member.address.id);
  };
  const auto is_known_and_complete = [&](const VoterReport& peer) {
    return has_node(self.members, peer.node_id) && peer.log.position >= newest.log.position;
  };
  return std::ranges::count_if(newest.members, is_unknown_voter) > 1 ||
         std::ranges::none_of(peers, is_known_and_complete);
}

}  // namespace

std::optional<std::string> find_start_obstacle(const VoterReport& self,
                                               const std::vector<VoterReport>& peers) {
  const VoterReport& newest = find_newest_report(self, peers);
  const auto own_member = std::ranges::find_if(
      newest.members, [&](const KnownMember& member) { return holds_log_of(self, member); });
  if (own_member == newest.members.end()) return "its member is not in the most recent member list";

  std::size_t voter_count = 1;
  std::size_t uncertain_count = 1;
  std::size_t preceding_count = 0;
  std::vector<NodeId> silent_voters;
  for (const KnownMember& member : list_possible_members(self, peers)) {
    const NodeId node_id = member.address.id;
    if (!member.is_learner && node_id != self.node_id &&
        std::ranges::count(peers, node_id, &VoterReport::node_id) == 0)
      silent_voters.push_back(node_id);
  }
  for (const KnownMember& member : newest.members) {
    if (member.is_learner || member.address.id == self.node_id) continue;
    ++voter_count;
    const auto peer = std::ranges::find(peers, member.address.id, &VoterReport::node_id);
    const bool has_log = peer != peers.end() && holds_log_of(*peer, member);
    if (!has_log || peer->disk != DiskState::kIntact) ++uncertain_count;
    if (has_log && starts_before(*peer, self)) ++preceding_count;
  }
  const std::size_t quorum_size = voter_count / 2 + 1;
  // Once all voters have answered, waiting cannot produce a more complete log.
  if (uncertain_count >= quorum_size && !silent_voters.empty()) {
    std::ranges::sort(silent_voters);
    return fmt::format("the unreachable voters {} may hold newer writes", fmt::join(silent_voters, ", "));
  }
  if (needs_voter_confirmation(self, peers))
    return "the cluster may have grown since its backup; run `dfamin cluster bootstrap`";
  if (has_obsolete_members(self, peers))
    return "it predates the present voters, and could elect a leader without them";
  const auto is_ahead = [&](const VoterReport& peer) { return peer.log.position > self.log.position; };
  if (preceding_count >= quorum_size && std::ranges::any_of(peers, is_ahead))
    return "voters with more complete logs start first";
  const auto is_complete = [&](const VoterReport& peer) {
    return !peer.is_yielding && peer.log.position >= newest.log.position;
  };
  if (newest.is_yielding && std::ranges::none_of(peers, is_complete))
    return "the voter with the most complete log has stopped";
  return std::nullopt;
}

bool needs_voter_confirmation(const VoterReport& self, const std::vector<VoterReport>& peers) {
  return self.are_voters_restored && self.disk == DiskState::kReplaced &&
         std::ranges::all_of(peers, [](const VoterReport& peer) {
           return peer.disk == DiskState::kEmpty || peer.are_voters_restored;
         });
}

std::vector<KnownMember> list_possible_members(const VoterReport& self,
                                               const std::vector<VoterReport>& peers) {
  std::vector<KnownMember> members = find_newest_report(self, peers).members;
  const VoterList* recorded = &self.recorded_voters;
  for (const VoterReport& peer : peers) {
    if (peer.recorded_voters.supersedes(*recorded)) recorded = &peer.recorded_voters;
  }
  for (const NodeAddress& address : recorded->addresses) {
    std::erase_if(members,
                  [&](const KnownMember& member) { return member.is_learner && member.address == address; });
    if (!has_node(members, address.id)) members.push_back({address});
  }
  NodeId highest_id = 0;
  for (const KnownMember& member : members) highest_id = std::max(highest_id, member.address.id);
  for (const NodeAddress& seed : self.added_seeds) {
    if (seed.id > highest_id && members.size() < kMaxVoterCount) members.push_back({seed});
  }
  return members;
}

std::vector<NodeId> list_voters_to_stop(const VoterReport& self, std::vector<VoterReport> peers) {
  std::ranges::sort(peers, {}, [](const VoterReport& peer) { return peer.log.position; });
  std::vector<NodeId> node_ids;
  if (peers.empty() || !peers.back().is_running) return {};
  // The most complete log stays in the quorum.
  for (std::size_t index = 0; index + 1 < peers.size(); ++index) {
    if (!peers[index].is_running) continue;
    peers[index].is_yielding = true;
    peers[index].disk = DiskState::kRebooted;
    node_ids.push_back(peers[index].node_id);
    if (!find_start_obstacle(self, peers)) return node_ids;
  }
  return {};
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
