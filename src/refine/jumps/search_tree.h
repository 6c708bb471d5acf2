#pragma once

#include "refine/index/forward_edges.h"

namespace dfamin {

/// A spanning tree of the reachable states, with the start as its root. A long chain can be entered only
/// through its own transitions, so they are edges of any such tree. The arrays are by LocalIndex.
struct SearchTree {
  /// Collective. Lowers the element of `bounds` of each state to that of any ancestor plus the distance to
  /// it, with kNoState as infinity. Also sets `depths`.
  void lower_bounds(const Shard& shard, std::span<std::uint32_t> bounds);

  /// Collective.
  void compute_depths(const Shard& shard) { lower_bounds(shard, {}); }

  Buffer<StateId> parents;  ///< kNoState for the root and the unreachable states.
  Buffer<std::uint32_t> depths;
  bool has_depths = false;  ///< Equal on all ranks.
};

/// Collective. The parent of a state is its lowest predecessor, so the tree depends only on the automaton.
/// Requires that the start is state 0, and that each other state has a lower predecessor.
SearchTree build_numbering_tree(const RefineContext& context);

/// Collective. The parent of a state is the predecessor that the reachability search gave the lowest depth.
/// That depends on the topology and on timing, so the tree may only serve as a hint.
SearchTree build_reachability_tree(const RefineContext& context, const ForwardEdges& edges);

}  // namespace dfamin
