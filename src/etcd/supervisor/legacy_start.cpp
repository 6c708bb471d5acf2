#include "etcd/supervisor/legacy_start.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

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

std::optional<std::string> find_legacy_start_obstacle(const VoterReport& self,
                                                      const std::vector<VoterReport>& peers) {
  const VoterReport& newest = find_newest_report(self, peers);
  const auto own_member = std::ranges::find_if(
      newest.members, [&](const KnownMember& member) { return holds_log_of(self, member); });
  if (own_member == newest.members.end()) return "its member is not in the most recent member list";

  std::set<NodeId> silent_voters;
  for (const KnownMember& member : list_possible_members(self, peers)) {
    const NodeId node_id = member.address.id;
    if (!member.is_learner && node_id != self.node_id &&
        std::ranges::count(peers, node_id, &VoterReport::node_id) == 0)
      silent_voters.insert(node_id);
  }
  if (!silent_voters.empty())
    return fmt::format("the unreachable voters {} may hold newer writes", fmt::join(silent_voters, ", "));
  if (needs_voter_confirmation(self, peers))
    return "the cluster may have grown since its backup; run `dfamin cluster bootstrap`";
  if (has_obsolete_members(self, peers))
    return "it predates the present voters, and could elect a leader without them";
  std::size_t voter_count = 1;
  std::size_t preceding_count = 0;
  for (const KnownMember& member : newest.members) {
    if (member.is_learner || member.address.id == self.node_id) continue;
    ++voter_count;
    preceding_count += std::ranges::count_if(peers, [&](const VoterReport& peer) {
      return holds_log_of(peer, member) && starts_before(peer, self);
    });
  }
  const auto is_ahead = [&](const VoterReport& peer) { return peer.log.position > self.log.position; };
  if (preceding_count > voter_count / 2 && std::ranges::any_of(peers, is_ahead))
    return "voters with more complete logs start first";
  return std::nullopt;
}

}  // namespace dfamin
