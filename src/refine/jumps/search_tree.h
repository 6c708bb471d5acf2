// Spanning trees of the reachable states, with the start as their root. A long chain can be entered only
// through its own transitions, so they are edges of any such tree. A tree is the parent of each state by
// LocalIndex, or kNoState.
#pragma once

#include "refine/index/edge_index.h"
#include "refine/index/forward_edges.h"

namespace dfamin {

/// Collective. The parent of a state is its lowest predecessor, so the tree depends only on the automaton.
/// Requires that the start is state 0, and that each other state has a lower predecessor.
Buffer<StateId> build_numbering_tree(const RefineContext& context, std::span<const EdgeIndex> indexes);

/// Collective. The parent of a state is the predecessor that the reachability search gave the lowest depth.
/// That depends on the topology and on timing, so the tree may only serve as a hint.
Buffer<StateId> build_reachability_tree(const RefineContext& context, const ForwardEdges& edges);

/// Collective. Lowers the element of `depths` of each state to that of any ancestor plus the distance to it.
/// kNoState is infinite.
void lower_depths(const Shard& shard, std::span<const StateId> parents, std::span<std::uint32_t> depths);

/// Collective. Replaces each parent that is no shallower than its child by the child's element of
/// `substitutes`.
void replace_deep_parents(const Shard& shard, std::span<const std::uint32_t> depths,
                          std::span<const StateId> substitutes, std::span<StateId> parents);

}  // namespace dfamin
