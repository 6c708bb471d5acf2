#pragma once

#include <optional>

#include "refine/jumps/jump_scope.h"
#include "refine/search/saved_links.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A spanning forest of the reachable states, by LocalIndex. Unreachable states have kNoState in both arrays.
struct StateDepths {
  Buffer<SearchDepth> depths;  ///< A function of the automaton alone.
  /// A predecessor that is one level shallower, or kNoState for a root. May depend on the topology and on
  /// timing.
  Buffer<StateId> parents;
};

/// Collective. Whether each state but the start has a lower predecessor.
bool has_ascending_tree(const RefineContext& context);

/// Collective. Carries `depths` down the forest of `parents` by pointer jumping, and calls `lower_depth` for
/// each state whose depth that lowers.
void carry_depths(const RefineContext& context, std::span<const StateId> parents,
                  std::span<const SearchDepth> depths,
                  absl::FunctionRef<void(LocalIndex, SearchDepth depth)> lower_depth, SavedLinks saved_links);

/// Collective. Returns the depths in the forest of lowest predecessors, which cost a fraction of the exact
/// ones, if a sample shows that the states are numbered breadth-first. An error can only make a jump less
/// effective.
///
/// A rule such as `A.*B` copies the whole automaton, and the copy lies deeper. Its sources would outrank
/// those of the original wherever the two still share blocks. So the states with an in-degree of at least
/// `root_in_degree`, such as the start of a copy, are roots too.
std::optional<StateDepths> estimate_depths(const JumpScope& scope, std::uint32_t root_in_degree);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
