// Which nodes should run etcd members. Pure functions.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/node_config.h"

namespace dfamin {

struct VoterCandidate {
  NodeId node_id = 0;
  std::string host;
  std::string zone;
  bool is_incumbent = false;
  bool is_available = true;
  NodeId position = 0;  ///< In the hosts file: `node_id` minus the removed nodes before it.
};

/// Chooses up to kMaxVoterCount candidates. In order of importance it prefers available nodes, an even spread
/// over zones, an even spread over hosts, incumbents, an even spread over positions, and low IDs. Incumbents
/// yield to that spread if the quorum otherwise depends on one adjacent third of the positions.
std::set<NodeId> select_voters(const std::vector<VoterCandidate>& candidates);

struct MemberState {
  NodeId node_id = 0;
  bool is_learner = false;
  bool is_alive = false;  ///< For a learner: it still has time to catch up.
};

/// Returns the index of a member to remove now: a learner that is dead or not desired, or a voter that is not
/// desired. A live voter leaves only after its successor has joined, and only if the rest has a live quorum.
std::optional<std::size_t> plan_member_removal(const std::vector<MemberState>& members,
                                               const std::set<NodeId>& desired_voters);

}  // namespace dfamin
