// Numbers subblocks. Has no communication: all forms of an index round use it.
//
// The subblocks of a block are its untouched remainder, then one per distinct fingerprint in ascending order.
// One of them retains the block's number, and the others are numbered consecutively, in the order of
// BlockLayout. That is the first largest one, so a state is renumbered at most kIdWidth + kRemainderBias
// times.
//
// All sizes are weighted. Almost all states have weighted size 1. One with very many predecessors has more,
// because renumbering it would touch them all. Size 1 therefore implies a single member, but a hot state that
// is alone has a greater size.
#pragma once

#include "base/sort.h"
#include "collective/collectives.h"
#include "refine/split/key_groups.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A remainder counts as larger by this much. No key names its states, so renumbering it costs a search, and
/// in a tree round an exchange. A larger bias renumbers hot targets more often (journal/small-rounds.md).
inline constexpr StateCount kRemainderBias = 2;

/// The answer to a key.
struct Assignment {
  bool has_new_block() const { return child_index != 0; }
  /// Requires has_new_block.
  BlockId get_block() const { return BlockId(base + child_index); }
  Assignment add_base(StateId offset) const {
    Assignment result = *this;
    result.base += offset;
    return result;
  }

  /// Equal for the new blocks of one old block, and so compresses well. Modulo 2^kIdWidth, and until add_base
  /// relative to the first new block of one rank.
  PackedId base;
  PackedId child_index;  ///< From 1, among the new blocks of the old one. 0 if the states keep their block.
  /// Of the new block. If there is none, kSingleton or else kLight, which stands for no change.
  SizeClass size_class;
};

/// The states keep their block, which may still split.
inline constexpr Assignment kUnchangedAssignment{0, 0, SizeClass::kLight};

/// The untouched remainder of `block` becomes a new block.
struct RemainderMove {
  BlockId block;
  Assignment assignment;
};

/// How to number the subblocks of a Tally.
struct NumberingDecision {
  StateId base;                      ///< Assignment::base.
  StateCount earlier_child_count;    ///< The new blocks of this block that precede these subblocks.
  StateCount has_retained_subblock;  ///< Whether the first largest of them keeps the block's number.
};

/// The counts of the blocks that one rank has numbered so far.
struct Numbering {
  struct Outcome {
    StateCount retained_size;
    StateCount remainder_size;
    Assignment remainder_assignment;
  };

  /// Numbers the next block, of `weighted_size`. Its `tallies` ascend by fingerprint range. Writes one of
  /// `decisions` for each.
  Outcome number_block(StateCount weighted_size, std::span<const Tally> tallies,
                       NumberingDecision* decisions);

  StateCount heavy_block_size;
  StateCount split_block_count = 0;
  StateCount new_block_count = 0;
  StateCount renumbered_size = 0;  ///< Of all new blocks.
};

// Inline, because almost every caller has a single tally, for which the loops disappear.
inline Numbering::Outcome Numbering::number_block(StateCount weighted_size, std::span<const Tally> tallies,
                                                  NumberingDecision* decisions) {
  StateCount remainder_size = weighted_size;
  const Tally* largest = tallies.data();
  for (const Tally& tally : tallies) {
    assert(tally.touched_size <= remainder_size);
    remainder_size -= tally.touched_size;
    if (tally.largest_subblock_size > largest->largest_subblock_size) largest = &tally;
  }
  const auto has_remainder = static_cast<std::uint32_t>(remainder_size != 0);
  const auto has_retained_subblock = static_cast<std::uint32_t>(
      largest->largest_subblock_size > std::uint64_t{remainder_size} + has_remainder * kRemainderBias);
  const StateCount retained_size =
      select_value(has_retained_subblock != 0, largest->largest_subblock_size, remainder_size);
  const Assignment remainder_assignment{new_block_count - 1, has_remainder & has_retained_subblock,
                                        classify_new_block(remainder_size, heavy_block_size)};
  StateCount child_count = remainder_assignment.child_index;
  for (const Tally& tally : tallies) {
    const StateCount retained_count = &tally == largest ? has_retained_subblock : 0;
    *decisions++ = {remainder_assignment.base, child_count, retained_count};
    child_count += tally.subblock_count - retained_count;
  }
  new_block_count += child_count;
  renumbered_size += weighted_size - retained_size;
  split_block_count += static_cast<StateId>(child_count != 0);
  return {retained_size, remainder_size, remainder_assignment};
}

/// Returns the assignment of each subblock of `groups`, and then one for each block that they omit.
/// `decisions` has an element for each tally.
Buffer<Assignment> assign_subblocks(const KeyGroups& groups, std::span<const NumberingDecision> decisions,
                                    StateCount heavy_block_size);

/// Returns the assignment of each key of `groups`, in the shape of the messages.
Outbox<Assignment> assign_keys(const KeyGroups& groups, std::span<const Assignment> subblock_assignments);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
