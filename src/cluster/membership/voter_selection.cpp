#include "cluster/membership/voter_selection.h"

#include <algorithm>
#include <array>
#include <map>

namespace dfamin {
namespace {

/// Cuts the positions into kMaxVoterCount intervals. An adjacent third of the positions overlaps at most
/// four.
std::vector<VoterCandidate> select_greedily(std::vector<VoterCandidate> candidates,
                                            std::size_t position_count, bool keep_incumbents) {
  const auto get_interval = [&](const VoterCandidate& candidate) {
    return ((candidate.position + 1) * kMaxVoterCount - 1) / position_count;
  };
  std::vector<VoterCandidate> voters;
  std::map<std::string, int> voters_per_zone;
  std::map<std::string, int> voters_per_host;
  std::array<int, kMaxVoterCount> voters_per_interval{};
  while (voters.size() < kMaxVoterCount && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const VoterCandidate& candidate) {
      return std::tuple(!candidate.is_available, voters_per_zone[candidate.zone],
                        voters_per_host[candidate.host], keep_incumbents && !candidate.is_incumbent,
                        voters_per_interval.at(get_interval(candidate)), !candidate.is_incumbent,
                        candidate.node_id);
    });
    ++voters_per_zone[best->zone];
    ++voters_per_host[best->host];
    ++voters_per_interval.at(get_interval(*best));
    voters.push_back(std::move(*best));
    candidates.erase(best);
  }
  return voters;
}

bool tolerates_adjacent_third(const std::vector<VoterCandidate>& voters, std::size_t position_count) {
  return std::ranges::all_of(voters, [&](const VoterCandidate& first) {
    const auto is_in_third = [&](const VoterCandidate& voter) {
      return voter.position >= first.position &&
             3 * std::size_t{voter.position - first.position} < position_count;
    };
    return 2 * std::ranges::count_if(voters, is_in_third) < std::ssize(voters);
  });
}

}  // namespace

std::set<NodeId> select_voters(const std::vector<VoterCandidate>& candidates) {
  if (candidates.empty()) return {};
  const std::size_t position_count = std::ranges::max(candidates, {}, &VoterCandidate::position).position + 1;
  std::vector<VoterCandidate> voters = select_greedily(candidates, position_count, /*keep_incumbents=*/true);
  if (!tolerates_adjacent_third(voters, position_count)) {
    auto spread_voters = select_greedily(candidates, position_count, /*keep_incumbents=*/false);
    if (tolerates_adjacent_third(spread_voters, position_count)) voters = std::move(spread_voters);
  }
  std::set<NodeId> node_ids;
  for (const VoterCandidate& voter : voters) node_ids.insert(voter.node_id);
  return node_ids;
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
