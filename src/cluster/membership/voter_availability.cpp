#include "cluster/membership/voter_availability.h"

#include <algorithm>

namespace dfamin {
namespace {

constexpr std::chrono::minutes kExclusionDuration{10};
/// A starting learner asks each member in turn for its members and its version, with a timeout of 10 s each.
constexpr std::chrono::seconds kJoinDelayPerSilentMember{20};

/// Afterwards exactly `node_ids` have a start time.
void update_timers(std::map<NodeId, Clock::time_point>& start_times, const std::set<NodeId>& node_ids,
                   Clock::time_point now) {
  std::erase_if(start_times, [&](const auto& entry) { return !node_ids.contains(entry.first); });
  for (const NodeId node_id : node_ids) start_times.try_emplace(node_id, now);
}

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
    const bool may_join = learners.empty() || learners.contains(node_id);
    if (!node.alive) down_nodes.insert(node_id);
    if (node.alive && !voters.contains(node_id) && may_join) joining_nodes.insert(node_id);
  }
  const std::set<NodeId> lost_nodes = find_lost_nodes(down_nodes, now);
  exclude_late_joiners(joining_nodes, get_join_timeout(view), now);

  const bool has_removed_voter =
      std::ranges::any_of(voters, [&](NodeId node_id) { return view.nodes.at(node_id).removed; });
  std::vector<VoterCandidate> candidates;
  NodeId removed_count = 0;
  for (const auto& [node_id, node] : view.nodes) {
    removed_count += node.removed ? 1 : 0;
    if (node.removed || !(node.alive || incumbents.contains(node_id))) continue;
    // A removed voter stays until all desired voters have joined, which a lost node never does.
    if (has_removed_voter && lost_nodes.contains(node_id) && !voters.contains(node_id)) continue;
    const bool is_available = !lost_nodes.contains(node_id) &&
                              (voters.contains(node_id) || !exclusion_deadlines_.contains(node_id));
    candidates.push_back({node_id, node.address.host, node.zone, incumbents.contains(node_id), is_available,
                          node_id - removed_count});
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
  outage_start_times_.clear();
  join_start_times_.clear();
}

/// The leases of nodes that fail together expire seconds apart. They are still replaced together, because a
/// starting learner waits for each silent member.
std::set<NodeId> VoterAvailability::find_lost_nodes(const std::set<NodeId>& down_nodes,
                                                    Clock::time_point now) {
  update_timers(outage_start_times_, down_nodes, now);
  std::set<NodeId> node_ids;
  bool is_any_overdue = false;
  for (const auto& [node_id, start_time] : outage_start_times_) {
    if (now - start_time > replacement_delay_ / 2) node_ids.insert(node_id);
    is_any_overdue |= now - start_time > replacement_delay_;
  }
  return is_any_overdue ? node_ids : std::set<NodeId>{};
}

void VoterAvailability::exclude_late_joiners(const std::set<NodeId>& joining_nodes, Clock::duration timeout,
                                             Clock::time_point now) {
  update_timers(join_start_times_, joining_nodes, now);
  std::erase_if(exclusion_deadlines_, [&](const auto& entry) { return now >= entry.second; });
  for (const auto& [node_id, start_time] : join_start_times_) {
    if (now - start_time > timeout) exclusion_deadlines_[node_id] = now + kExclusionDuration;
  }
}

}  // namespace dfamin
