#pragma once

#include "refine/bitmap.h"
#include "refine/paths/links.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The depths of find_tree_positions saturate here.
inline constexpr std::uint64_t kMaxTreeDepth = INT32_MAX;

struct TreePosition {
  StateId root;
  StateCount depth;
};

/// Collective. `parents` is by LocalIndex, and has kNoState for a root. Returns the position of each state.
/// The smallest state of a cycle is a root too. Takes about 20 exchanges, and 16 bytes a state.
Buffer<TreePosition> find_tree_positions(const Shard& shard, Buffer<StateId> parents,
                                         const PathLimits& limits);

inline Buffer<TreePosition> find_tree_positions(const Shard& shard, Buffer<StateId> parents) {
  return find_tree_positions(shard, std::move(parents), PathLimits::choose_limits(shard));
}

/// Collective. Joins the trees of `inner_positions` by the `parents` of their roots. The root of a state is
/// then the inner root of highest priority among its ancestors, and perhaps itself; see RootLink.
/// `priorities` are below 255. All arrays are by LocalIndex, and `parents` keeps its elements.
Buffer<TreePosition> find_outer_positions(const Shard& shard, Buffer<StateId>& parents,
                                          Buffer<TreePosition> inner_positions,
                                          Buffer<std::uint8_t> priorities, const PathLimits& limits);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
