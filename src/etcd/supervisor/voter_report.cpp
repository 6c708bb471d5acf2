#include "etcd/supervisor/voter_report.h"

#include <algorithm>

namespace dfamin {

bool has_node(const std::vector<KnownMember>& members, NodeId node_id) {
  return std::ranges::any_of(members,
                             [&](const KnownMember& member) { return member.address.id == node_id; });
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
