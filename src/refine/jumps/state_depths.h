#pragma once

#include <optional>

#include "refine/context.h"
#include "refine/jumps/jump_scope.h"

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
                  absl::FunctionRef<void(LocalIndex, SearchDepth depth)> lower_depth, bool is_resumed);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
