#pragma once

#include <set>

#include "storage/stripe.h"

namespace dfamin::storage {

/// The nodes as of one version of the placement log. A node that is in none of the first three sets is
/// removed.
struct Roster {
  Topology topology;               ///< The members that run, or have been down only briefly.
  Topology suspended_nodes;        ///< The other members.
  std::set<NodeId> retired_nodes;  ///< They are down, and no members unless they return.
  std::set<NodeId> full_nodes;     ///< They have no space for the slot of a suspended node.
  bool is_evacuation = false;      ///< The version belongs to a removal. See reassign_slots.

  bool is_member(NodeId node) const { return topology.contains(node) || suspended_nodes.contains(node); }
  bool is_absent(NodeId node) const { return suspended_nodes.contains(node) || retired_nodes.contains(node); }
  Topology list_members() const {
    Topology members = topology;
    members.insert(suspended_nodes.begin(), suspended_nodes.end());
    return members;
  }
};

}  // namespace dfamin::storage
