#pragma once

#include "refine/paths/links.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct TreePosition {
  StateId root;
  StateCount depth;
};

/// Collective. `parents` is by LocalIndex, and has kNoState for a root. Returns the position of each state.
/// The smallest state of a cycle is a root too. Takes about 20 exchanges, and 20 bytes a state.
Buffer<TreePosition> find_tree_positions(const Shard& shard, Buffer<StateId> parents,
                                         const PathLimits& limits);

inline Buffer<TreePosition> find_tree_positions(const Shard& shard, Buffer<StateId> parents) {
  return find_tree_positions(shard, std::move(parents), PathLimits::choose_limits(shard));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
