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

/// Two forests over the same parents.
struct NestedPositions {
  Buffer<TreePosition> inner;  ///< Of find_tree_positions, without the parents of the inner roots.
  Buffer<TreePosition> outer;  ///< The root is the ancestor of highest priority; see RootLink.
};

/// Collective. Finds both forests in the exchanges of one, and takes 44 bytes a state; or one after the
/// other, in 20, if any rank is short of memory. All arrays are by LocalIndex, and `parents` keeps its
/// elements. Requires that each state without a parent is an inner root.
NestedPositions find_nested_positions(const Shard& shard, Buffer<StateId>& parents,
                                      const Bitmap& is_inner_root, Buffer<std::uint8_t> priorities,
                                      const PathLimits& limits);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
