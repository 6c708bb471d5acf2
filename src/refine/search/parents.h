// Gives each state one predecessor as its *parent*. A long chain can be entered only through its own
// transitions, so pointer jumping along the parents passes many levels at once. The results are by
// LocalIndex, and have kNoState for a state without a parent. No state is its own parent.
#pragma once

#include "refine/index/forward_edges.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Calls `visit(source, target)`, by ascending source, for some transitions from `chunk` to a higher state.
/// That from the lowest source of each target is among them, because it is in a patch.
template <typename Visit>
void for_each_ascending_edge(const RefineContext& context, const Chunk& chunk, Visit visit) {
  context.input.for_each_piece(chunk, [&](StateId first_state, const PackedRows& rows) {
    Buffer<std::array<StateId, 2>> edges(rows.patch_targets.size());
    std::size_t count = 0;
    for (RowOffset row = 0; row < rows.get_row_count(); ++row) {
      for (std::uint32_t patch = rows.patch_offsets[row]; patch < rows.patch_offsets[row + 1]; ++patch) {
        const StateId target = rows.patch_targets[patch];
        edges[count] = {first_state + row, target};
        count += static_cast<std::size_t>(target > first_state + row);
      }
    }
    for (const auto& [source, target] : std::span(edges).first(count)) visit(source, target);
  });
}

/// Collective. The parent of a state is a predecessor with the least element of `keys`, which is by
/// LocalIndex; one with kNoState is never a parent. Ties depend on the packing of the rows. A state with a
/// transition to itself may miss the predecessors whose key is no less than its own.
Buffer<StateId> select_parents(const RefineContext& context, const ForwardEdges& edges,
                               std::span<const SearchDepth> keys);

/// Collective. Like select_parents, but returns a tree of the states whose key is not kNoState. Requires that
/// each of them has key 0 or a predecessor with a lower key. A tie goes to a predecessor that would otherwise
/// have no child, so that a chain that lags one level behind a parallel one keeps its own edges.
Buffer<StateId> build_spanning_tree(const RefineContext& context, const ForwardEdges& edges,
                                    Buffer<SearchDepth> keys);

/// Collective. The parent of a state is a random predecessor, within a sample of the transitions.
Buffer<StateId> select_random_parents(const RefineContext& context, const ForwardEdges& edges);

/// Collective. The parent of a state is its lowest predecessor, if that is lower than the state.
Buffer<StateId> select_lowest_parents(const RefineContext& context);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
