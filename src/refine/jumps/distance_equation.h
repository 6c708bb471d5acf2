// The parameters of a kDistance jump (automaton/certificate.h).
//
// The *depth* of a block is the least depth of its members. The blocks that the last round produced are the
// *sources*, and send a length and a tag backward.
#pragma once

#include "refine/jumps/jump_columns.h"
#include "refine/jumps/jump_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The greatest depth or length in a JumpRecord.
inline constexpr std::uint32_t kMaxJumpLength = JumpRecord::kFixed - 1;

/// Where the rounds carry information.
enum class Direction {
  /// A source sends its depth. A state on a shortest path from the start to a source thus gets its own depth,
  /// and no detour through a shallow state can offer more. A block refuses lengths below its own depth, so
  /// the
  /// values do not spread from the shallow states to all their predecessors.
  kTowardStart,
  /// All sources send the same length, and no block refuses any. So a state learns its plain distance to the
  /// nearest source.
  kAwayFromStart,
};

struct DistanceEquation {
  Direction direction{};
  JumpColumns columns;  ///< With the values that the states have without any transition.
};

/// Returns a nonzero tag for a source whose depth is from `min_depth` to `max_depth`. Of two sources on one
/// path, the deeper one has the greater tag, because it knows more. Equal tags can only delay a split.
constexpr std::uint32_t make_source_tag(BlockId block, std::uint32_t depth, std::uint32_t min_depth,
                                        std::uint32_t max_depth) {
  const std::uint32_t tags_per_depth = UINT32_MAX / (max_depth - min_depth + 1);
  return (depth - min_depth) * tags_per_depth + get_low_bits(block % tags_per_depth) + 1;
}

/// Collective. The direction is kAwayFromStart if no block has half the depth of the deepest state; or the
/// other one if `reverses_direction` is set. Requires that no depth of a reachable state exceeds
/// kMaxJumpLength. Leaves `depths` as they were.
DistanceEquation make_distance_equation(const JumpScope& scope, Buffer<SearchDepth>& depths,
                                        bool reverses_direction);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
