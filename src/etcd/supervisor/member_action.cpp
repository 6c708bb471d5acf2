#include "etcd/supervisor/member_action.h"

#include <fmt/format.h>

#include <algorithm>

namespace dfamin {
namespace {

using enum MemberAction::Kind;

/// After this many exits in a row, the member's directory counts as damaged.
constexpr unsigned kMaxExitCount = 3;

/// The first bootstrap member generates the token, and the others adopt it.
MemberAction choose_empty_member_action(const MemberObservation& observation) {
  const VoterReport& self = observation.self;
  const std::vector<NodeId>& voters = observation.bootstrap_members;
  if (!voters.empty()) {
    const bool is_new = is_cluster_new(self, observation.peers, voters.size());
    for (const VoterReport& peer : observation.peers) {
      // The others may have formed their quorum first. A process that they counted has never voted.
      const bool is_late = observation.exit_count == 0 &&
                           std::ranges::count(peer.bootstrap_incarnations, self.incarnation) > 0;
      if (!peer.bootstrap_token.empty() && (is_new || is_late)) return {kBootstrap, {}, peer.bootstrap_token};
    }
    if (is_new && self.node_id == voters.front()) return {kBootstrap};
  }
  const ClusterState& cluster = observation.cluster;
  if (cluster.is_known && !cluster.is_desired_voter) return {kStayOut};
  if (cluster.has_lost_voter)
    return {kWait, "the coordinator first removes the lost voters, for which a new member would wait"};
  if (cluster.is_known) return {kJoin};
  if (self.has_joined || voters.empty())
    return {kWait, "its directory is empty in an existing cluster, so it needs a quorum of the voters"};
  return {kWait, fmt::format("creating the cluster needs all of the nodes {}", fmt::join(voters, ", "))};
}

}  // namespace

MemberAction choose_member_action(const MemberObservation& observation) {
  const VoterReport& self = observation.self;
  if (observation.is_damaged) return {kLeave, "its database is damaged"};
  if (self.disk == DiskState::kEmpty) return choose_empty_member_action(observation);
  if (observation.is_recovery_requested) return {kRestartAlone};
  if (self.disk == DiskState::kIntact) {
    if (!observation.confirmed_member_id) return {kRestart};
    if (observation.confirmed_member_id != self.log.member_id)
      return {kLeave, "the coordinator has removed it"};
    return observation.exit_count < kMaxExitCount ? MemberAction{kRestart}
                                                  : MemberAction{kLeave, "it keeps exiting"};
  }
  if (observation.cluster.is_connected || std::ranges::any_of(observation.peers, &VoterReport::has_leader))
    return {kLeave, "its directory may be out of date"};
  const std::optional<std::string> obstacle = find_start_obstacle(self, observation.peers);
  return obstacle ? MemberAction{kWait, "its directory may be out of date, and " + *obstacle}
                  : MemberAction{kRestart};
}

}  // namespace dfamin
