#include "cluster/membership/voter_availability.h"

#include <algorithm>

#include "etcd/client/etcd_admin.h"

namespace dfamin {
namespace {

constexpr std::chrono::minutes kExclusionDuration{10};
/// A starting learner asks each member in turn for its members and its version, with a timeout of 10 s each.
constexpr std::chrono::seconds kJoinDelayPerSilentMember{20};

}  // namespace

std::vector<VoterCandidate> VoterAvailability::list_candidates(const ClusterView& view,
                                                               const std::vector<MemberState>& members,
                                                               Clock::time_point now) {
  std::set<NodeId> voters;
  std::set<NodeId> learners;
  for (const MemberState& member : members) (member.is_learner ? learners : voters).insert(member.node_id);
  const std::set<NodeId>& incumbents = view.desired_voters.empty() ? voters : view.desired_voters;

  std::set<NodeId> down_nodes;
  std::set<NodeId> joining_nodes;
  for (const auto& [node_id, node] : view.nodes) {
    if (!incumbents.contains(node_id)) continue;
    // etcd admits one learner at a time, and the wait for another's turn is no failure.
    const bool may_join = learners.empty() ? voters.size() < kMaxEtcdMemberCount : learners.contains(node_id);
    if (!node.is_running()) down_nodes.insert(node_id);
    if (node.alive && !voters.contains(node_id) && may_join) joining_nodes.insert(node_id);
  }
  const std::set<NodeId> lost_nodes = find_lost_nodes(down_nodes, now);
  exclude_late_joiners(joining_nodes, get_join_timeout(view), now);

  const bool has_removed_voter =
      std::ranges::any_of(voters, [&](NodeId node_id) { return view.nodes.at(node_id).removed; });
  std::vector<VoterCandidate> candidates;
  NodeId departed_count = 0;
  for (const auto& [node_id, node] : view.nodes) {
    departed_count += node.is_member() ? 0 : 1;
    if (!node.is_member() || !(node.is_running() || incumbents.contains(node_id))) continue;
    // A removed voter stays until all desired voters have joined, which a lost node never does.
    if (has_removed_voter && lost_nodes.contains(node_id) && !voters.contains(node_id)) continue;
    const bool is_available = !lost_nodes.contains(node_id) &&
                              (voters.contains(node_id) || !exclusion_deadlines_.contains(node_id));
    candidates.push_back({node_id, node.address.host, node.zone, incumbents.contains(node_id), is_available,
                          node_id - departed_count});
  }
  return candidates;
}

Clock::duration VoterAvailability::get_join_timeout(const ClusterView& view) const {
  const auto is_passed_over = [&](const auto& entry) { return !view.desired_voters.contains(entry.first); };
  const auto is_down_voter = [](const auto& entry) {
    return entry.second.voter && !entry.second.has_lease();
  };
  return replacement_delay_ * (1 + std::ranges::count_if(exclusion_deadlines_, is_passed_over)) +
         kJoinDelayPerSilentMember * std::ranges::count_if(view.nodes, is_down_voter);
}

void VoterAvailability::stop_timers() {
  outage_timers_ = {};
  join_timers_ = {};
}

/// The leases of nodes that fail together expire seconds apart. They are still replaced together, because a
/// starting learner waits for each silent member.
std::set<NodeId> VoterAvailability::find_lost_nodes(const std::set<NodeId>& down_nodes,
                                                    Clock::time_point now) {
  outage_timers_.update_timers(down_nodes, now);
  if (outage_timers_.list_started_before(now - replacement_delay_).empty()) return {};
  const std::vector<NodeId> node_ids = outage_timers_.list_started_before(now - replacement_delay_ / 2);
  return {node_ids.begin(), node_ids.end()};
}

void VoterAvailability::exclude_late_joiners(const std::set<NodeId>& joining_nodes, Clock::duration timeout,
                                             Clock::time_point now) {
  join_timers_.update_timers(joining_nodes, now);
  std::erase_if(exclusion_deadlines_, [&](const auto& entry) { return now >= entry.second; });
  for (const NodeId node_id : join_timers_.list_started_before(now - timeout))
    exclusion_deadlines_[node_id] = now + kExclusionDuration;
}

}  // namespace dfamin
