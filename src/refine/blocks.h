// The records that the steps of a round hand to each other.
#pragma once

#include <cstdint>

#include "base/typed_index.h"
#include "rows/ids.h"
#include "shard/placement.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

using BlockId = TypedIndex<struct BlockIdTag, PackedId>;
inline constexpr BlockId kRootBlock(0);
inline constexpr BlockId kNoBlock(kNoState);

/// In sweep rounds: 0 for a state that the last round did not renumber, and otherwise distinct for the new
/// blocks of one old block.
using ChildIndex = std::uint32_t;
inline constexpr ChildIndex kMaxChildIndex = UINT32_MAX;

/// Offsets that differ by kMaxChildIndex get one index, which is a collision of fingerprints.
constexpr ChildIndex make_child_index(StateId offset) {
  return static_cast<ChildIndex>(offset % kMaxChildIndex + 1);
}

/// A Rank in lists that have an element per edge, state or block.
using CompactRank = std::uint16_t;
static_assert(kMaxRankCount <= std::numeric_limits<CompactRank>::max());

/// The index of a state in the arrays of the rounds. In index rounds, that is the row order of its rank's
/// edge indexes, one index after another. In sweep rounds, it is the LocalIndex.
using Position = TypedIndex<struct PositionTag>;

/// A state got a new block. New blocks have the highest numbers, so a state's block only ever increases.
struct Change {
  StateId state;
  BlockId block;
};

/// What the members of a block know about its size. All members agree. A block may since have shrunk.
enum class SizeClass : std::uint32_t {
  kLeaf,       ///< Born with one member, so it has no child blocks either.
  kSingleton,  ///< Has one member.
  kLight,
  kHeavy,  ///< Its keys have longer fingerprints, and may be spread over all ranks.
};

constexpr bool can_split(SizeClass size_class) { return size_class >= SizeClass::kLight; }

constexpr SizeClass classify_new_block(StateCount size, StateCount heavy_block_size) {
  if (size == 1) return SizeClass::kLeaf;
  return size < heavy_block_size ? SizeClass::kLight : SizeClass::kHeavy;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
