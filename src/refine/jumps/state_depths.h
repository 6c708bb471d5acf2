#pragma once

#include <optional>

#include "refine/jumps/jump_scope.h"

namespace dfamin {

/// A spanning forest of the reachable states, by LocalIndex. Unreachable states have kNoState in both arrays.
struct StateDepths {
  Buffer<std::uint32_t> depths;  ///< A function of the automaton alone.
  /// A predecessor that is one level shallower, or kNoState for a root. May depend on the topology and on
  /// timing.
  Buffer<StateId> parents;
};

/// Collective. Returns the distances from the start. Continues from `context.checkpoint`, and saves its
/// progress there, which requires that all rounds are committed. See SaveTimer for `is_resumed`,
/// and DepthSearch for `spare_bytes`.
StateDepths compute_exact_depths(const RefineContext& context, bool is_resumed, std::uint64_t spare_bytes);

/// Collective. Returns the depths in the forest of lowest predecessors, which cost a fraction of the exact
/// ones, if a sample shows that the states are numbered breadth-first. An error can only make a jump less
/// effective.
///
/// A rule such as `A.*B` copies the whole automaton, and the copy lies deeper. Its sources would outrank
/// those of the original wherever the two still share blocks. So the states with an in-degree of at least
/// `root_in_degree`, such as the start of a copy, are roots too.
std::optional<StateDepths> estimate_depths(const JumpScope& scope, std::uint32_t root_in_degree);

}  // namespace dfamin
