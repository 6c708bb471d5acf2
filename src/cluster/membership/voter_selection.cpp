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

/// Over all runs of half the voters, the positions that each lacks to exceed an adjacent third. It is 0 if
/// the quorum survives the loss of any such third.
std::size_t compute_concentration(const std::vector<VoterCandidate>& voters, std::size_t position_count) {
  std::vector<std::size_t> positions(voters.size());
  std::ranges::transform(voters, positions.begin(), &VoterCandidate::position);
  std::ranges::sort(positions);
  const std::size_t third_size = (position_count + 2) / 3;
  const std::size_t tolerated_count = (voters.size() - 1) / 2;
  std::size_t concentration = 0;
  for (std::size_t index = tolerated_count; index < positions.size(); ++index)
    concentration += third_size - std::min(third_size, positions[index] - positions[index - tolerated_count]);
  return concentration;
}

/// Whether `candidate` can replace `voter` without a worse spread over zones or hosts.
bool can_replace(const std::vector<VoterCandidate>& voters, const VoterCandidate& voter,
                 const VoterCandidate& candidate) {
  const auto keeps_spread = [&](std::string VoterCandidate::*domain) {
    return candidate.*domain == voter.*domain || std::ranges::count(voters, candidate.*domain, domain) <
                                                     std::ranges::count(voters, voter.*domain, domain);
  };
  return candidate.is_available &&
         std::ranges::count(voters, candidate.node_id, &VoterCandidate::node_id) == 0 &&
         keeps_spread(&VoterCandidate::zone) && keeps_spread(&VoterCandidate::host);
}

/// Makes the best single replacement until none lowers the concentration. With interleaved zones, the last
/// greedy choices can be forced into occupied intervals.
std::vector<VoterCandidate> reduce_concentration(std::vector<VoterCandidate> voters,
                                                 const std::vector<VoterCandidate>& candidates,
                                                 std::size_t position_count) {
  std::size_t min_concentration = compute_concentration(voters, position_count);
  for (bool has_improved = true; has_improved && min_concentration > 0;) {
    has_improved = false;
    const std::vector<VoterCandidate> previous = voters;
    for (std::size_t index = 0; index < previous.size(); ++index) {
      std::vector<VoterCandidate> changed = previous;
      for (const VoterCandidate& candidate : candidates) {
        if (!can_replace(previous, previous[index], candidate)) continue;
        changed[index] = candidate;
        const std::size_t concentration = compute_concentration(changed, position_count);
        if (concentration >= min_concentration) continue;
        min_concentration = concentration;
        voters = changed;
        has_improved = true;
      }
    }
  }
  return voters;
}

}  // namespace

std::set<NodeId> select_voters(const std::vector<VoterCandidate>& candidates) {
  if (candidates.empty()) return {};
  const std::size_t position_count = std::ranges::max(candidates, {}, &VoterCandidate::position).position + 1;
  std::vector<VoterCandidate> voters = select_greedily(candidates, position_count, /*keep_incumbents=*/true);
  for (const bool keep_incumbents : {true, false}) {
    if (compute_concentration(voters, position_count) == 0) break;
    auto spread_voters = reduce_concentration(select_greedily(candidates, position_count, keep_incumbents),
                                              candidates, position_count);
    if (compute_concentration(spread_voters, position_count) == 0) voters = std::move(spread_voters);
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
