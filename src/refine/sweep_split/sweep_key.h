// The records of the split of a sweep round.
#pragma once

#include "base/sort.h"
#include "refine/blocks.h"
#include "refine/closure/closure_value.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Some members of one block with one fingerprint.
struct SweepKey {
  bool is_heavy() const { return fingerprint % 2 != 0; }

  /// Adds the members of `other`, which has the same block and fingerprint.
  void merge_key(const SweepKey& other) {
    source = select_value(other.first_state < first_state, other.source, source);
    first_state = std::min(first_state, other.first_state);
    add_members(other);
  }

  /// Like merge_key, if `other` has a greater `first_state`.
  void add_members(const SweepKey& other) {
    weighted_size += other.weighted_size;
    radius = std::min(radius, other.radius);
  }

  /// Odd in a heavy block. In a light one it is even, and has only its get_light_fingerprint_size leading
  /// bytes.
  std::uint64_t fingerprint;
  StateId block;  ///< From the message on, a light block is named by its slot in the owner's BlockTable.
  StateId first_state;  ///< The least member.
  StateCount weighted_size;
  Radius radius;       ///< The least of the members.
  CompactRank source;  ///< The rank of `first_state`.
};

/// In bytes. See "Collisions" in docs/design/algorithm.md.
constexpr unsigned get_light_fingerprint_size(std::uint64_t state_count) {
  constexpr unsigned kSpareBitCount = 24;
  return std::clamp((get_bit_width(state_count) + kSpareBitCount + 7) / 8, 6U, 8U);
}

/// Orders the subblocks of a block that has no remainder. The first one retains the block's number.
constexpr bool is_preferred_subblock(StateCount size, StateId first_state, StateCount other_size,
                                     StateId other_first_state) {
  return size != other_size ? size > other_size : first_state < other_first_state;
}

/// The answer to a SweepKey.
struct SweepAssignment {
  bool has_new_block() const { return child_index != 0; }

  PackedId block;          ///< Only if has_new_block.
  ChildIndex child_index;  ///< 0 if the states keep their block.
  Radius radius;           ///< The least of the new block, or 0 if there is none.
  /// The SizeClass of the new block. If there is none, kSingleton or else kLight, which stands for no change.
  std::uint8_t size_class;
  std::uint8_t is_duplicate;  ///< Whether another key has the least member of the subblock.
};

/// Returns the assignment of a subblock of `weighted_size` that retains the number of its block.
inline SweepAssignment assign_old_block(StateCount weighted_size, std::uint8_t is_duplicate = 0) {
  return {StateId{kRootBlock}, 0, 0,
          static_cast<std::uint8_t>(weighted_size == 1 ? SizeClass::kSingleton : SizeClass::kLight),
          is_duplicate};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
