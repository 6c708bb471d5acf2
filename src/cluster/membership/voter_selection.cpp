#include "cluster/membership/voter_selection.h"

#include <algorithm>
#include <map>

namespace dfamin {

std::set<NodeId> select_voters(std::vector<VoterCandidate> candidates) {
  std::set<NodeId> voters;
  std::map<std::string, int> voters_per_zone;
  std::map<std::string, int> voters_per_host;
  while (voters.size() < kMaxVoterCount && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const VoterCandidate& candidate) {
      return std::tuple(!candidate.is_available, voters_per_zone[candidate.zone],
                        voters_per_host[candidate.host], !candidate.is_incumbent, candidate.node_id);
    });
    voters.insert(best->node_id);
    ++voters_per_zone[best->zone];
    ++voters_per_host[best->host];
    candidates.erase(best);
  }
  return voters;
}

std::optional<std::size_t> plan_member_removal(const std::vector<MemberState>& members,
                                               const std::set<NodeId>& desired_voters) {
  const std::size_t voter_count = std::ranges::count(members, false, &MemberState::is_learner);
  const std::size_t live_voter_count = std::ranges::count_if(
      members, [](const MemberState& member) { return !member.is_learner && member.is_alive; });
  const bool has_spare_voter =
      voter_count > desired_voters.size() && live_voter_count > (voter_count - 1) / 2 + 1;
  std::optional<std::size_t> live_voter_index;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const MemberState& member = members[index];
    const bool is_desired = desired_voters.contains(member.node_id);
    // etcd admits one learner at a time, so a dead one blocks all other nodes from joining.
    if (member.is_learner ? !(is_desired && member.is_alive) : !(is_desired || member.is_alive)) return index;
    if (!is_desired && has_spare_voter) live_voter_index = index;
  }
  return live_voter_index;
}

}  // namespace dfamin
