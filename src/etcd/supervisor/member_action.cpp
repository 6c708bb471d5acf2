#include "etcd/supervisor/member_action.h"

#include <fmt/format.h>

#include <algorithm>

#include "etcd/supervisor/legacy_start.h"

namespace dfamin {
namespace {

using enum MemberAction::Kind;

/// After this many exits in a row, the member's directory counts as damaged.
constexpr unsigned kMaxExitCount = 3;

bool is_cluster_new(const MemberObservation& observation) {
  const std::size_t voter_count = observation.bootstrap_members.size();
  const std::size_t required_count =
      observation.self.is_bootstrap_requested ? voter_count / 2 + 1 : voter_count;
  return observation.peers.size() + 1 >= required_count && is_voter_new(observation.self) &&
         std::ranges::all_of(observation.peers, is_voter_new);
}

bool needs_bootstrap_request(const MemberObservation& observation) {
  return observation.self.needs_bootstrap_request ||
         std::ranges::any_of(observation.peers, &VoterReport::needs_bootstrap_request);
}

/// The first initial voter that answers generates the token, and the others adopt it.
std::optional<MemberAction> choose_bootstrap_action(const MemberObservation& observation) {
  const VoterReport& self = observation.self;
  if (observation.bootstrap_members.empty()) return std::nullopt;
  const bool is_new = is_cluster_new(observation);
  for (const VoterReport& peer : observation.peers) {
    // The others may have formed their quorum first. A process that they counted has never voted.
    const bool is_counted =
        observation.exit_count == 0 && std::ranges::count(peer.bootstrap_incarnations, self.incarnation) > 0;
    if (!peer.bootstrap_token.empty() && (is_new || is_counted))
      return MemberAction{kBootstrap, {}, peer.bootstrap_token};
  }
  // A peer with the operator's request may have looked for this node just before it started.
  const auto may_generate_token = [&](const VoterReport& peer) {
    return peer.node_id < self.node_id || peer.is_bootstrap_requested;
  };
  if (!is_new || std::ranges::any_of(observation.peers, may_generate_token)) return std::nullopt;
  if (!self.is_bootstrap_requested && needs_bootstrap_request(observation)) return std::nullopt;
  return MemberAction{kBootstrap};
}

MemberAction choose_empty_member_action(const MemberObservation& observation) {
  if (const std::optional<MemberAction> action = choose_bootstrap_action(observation)) return *action;
  const std::vector<NodeId>& voters = observation.bootstrap_members;
  const ClusterState& cluster = observation.cluster;
  if (cluster.is_known && !cluster.is_desired_voter) return {kStayOut};
  if (cluster.has_lost_voter)
    return {kWait, "the coordinator first removes the lost voters, for which a new member would wait"};
  if (cluster.is_known) return {kJoin};
  if (observation.self.has_joined || voters.empty())
    return {kWait, "its directory is empty in an existing cluster, so it needs a quorum of the voters"};
  if (needs_bootstrap_request(observation))
    return {kWait, "creating the cluster needs `dfamin cluster bootstrap`"};
  return {kWait, fmt::format("creating the cluster needs all of the nodes {}, or `dfamin cluster bootstrap`",
                             fmt::join(voters, ", "))};
}

/// A voter of a fork from before a growth has nothing of the history of `self`, so it counts as emptied.
std::vector<VoterReport> hide_forked_members(const VoterReport& self, std::vector<VoterReport> peers) {
  for (VoterReport& peer : peers) {
    if (!peer.recorded_voters.history.member_changes.covers_node_ids(
            self.recorded_voters.get_required_id_count()))
      peer = {.node_id = peer.node_id, .incarnation = peer.incarnation, .has_joined = true};
  }
  return peers;
}

}  // namespace

MemberAction choose_member_action(const MemberObservation& observation) {
  const VoterReport& self = observation.self;
  if (observation.is_damaged) return {kLeave, "its database is damaged"};
  if (self.disk == DiskState::kEmpty) return choose_empty_member_action(observation);
  if (self.disk == DiskState::kIntact) {
    if (!observation.confirmed_member_id) return {kRestart};
    if (observation.confirmed_member_id != self.log.member_id)
      return {kLeave, "the coordinator has removed it"};
    return observation.exit_count < kMaxExitCount ? MemberAction{kRestart}
                                                  : MemberAction{kLeave, "it keeps exiting"};
  }
  const std::vector<VoterReport> peers = hide_forked_members(self, observation.peers);
  if (observation.cluster.is_connected || std::ranges::any_of(peers, &VoterReport::has_leader))
    return {kLeave, "its directory may be out of date"};
  const std::optional<std::string> obstacle =
      self.has_stored_records || std::ranges::any_of(peers, &VoterReport::has_stored_records)
          ? "it joins anew once the other voters have a quorum, or etcd is rebuilt"
          : find_legacy_start_obstacle(self, peers);
  return obstacle ? MemberAction{kWait, "its directory may be out of date, and " + *obstacle}
                  : MemberAction{kRestart};
}

}  // namespace dfamin
