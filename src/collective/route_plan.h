// Communication patterns as data: whom one node sends to, after which arrivals, and what it forwards to whom.
// Nodes are identified by their index in the group. A node sends at most one message to each peer.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace dfamin {

using MemberIndex = std::uint32_t;

enum class Pattern : std::uint8_t {
  kBruck,       ///< Every node reaches every node, in log_radix(node_count) steps.
  kTreeUpDown,  ///< Every node reaches every node, with the fewest messages, through a tree.
  kTreeUp,      ///< Every node reaches node 0.
  kTreeDown,    ///< Node 0 reaches every node.
};

struct PlannedSend {
  MemberIndex peer = 0;
  /// The message is sent once the messages of this many leading `sources` of the plan have arrived.
  std::uint32_t required_source_count = 0;
  /// The cyclic range of nodes whose announcements the message carries.
  MemberIndex first_announcer = 0;
  std::uint32_t announcer_count = 0;
};

struct RoutePlan {
  static constexpr std::uint32_t kNoRoute = std::numeric_limits<std::uint32_t>::max();

  Pattern pattern = Pattern::kBruck;
  MemberIndex self = 0;
  std::vector<MemberIndex> sources;
  std::vector<PlannedSend> sends;  ///< In order of `required_source_count`.
  /// For each destination, the index in `sends` of the next hop, or kNoRoute.
  std::vector<std::uint32_t> next_hops;
};

/// The index and concatenation algorithms of Bruck, Ho, Kipnis, Upfal and Weathersby, in one pass. Step k
/// forwards a payload by digit k of its remaining cyclic distance. Requires `radix` >= 2.
RoutePlan plan_bruck_route(MemberIndex self, std::uint32_t node_count, std::uint32_t radix);

/// A tree with root 0 in which each subtree is a range of nodes. Requires `fan_out` >= 1.
RoutePlan plan_tree_route(Pattern pattern, MemberIndex self, std::uint32_t node_count, std::uint32_t fan_out);

}  // namespace dfamin
