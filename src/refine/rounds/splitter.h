// Turns keys into numbered subblocks. Has no communication: exchange rounds and tree rounds both use it, and
// so give the same numbers.
//
// The subblocks of a block are its untouched remainder, then one per distinct fingerprint in ascending order.
// The first largest one retains the block's number, so a state is renumbered at most 32 + kRemainderBias
// times. The others are numbered consecutively, in the order of BlockLayout.
//
// A size is the sum of the members' weights. Almost all states have weight 1. One with very many predecessors
// has more, because renumbering it would touch them all. Size 1 therefore implies a single member, but a hot
// state that is alone has a greater size.
#pragma once

#include <absl/functional/function_ref.h>

#include "refine/rounds/keys.h"

namespace dfamin {

/// A remainder counts as larger by this many members. No key names its states, so renumbering it costs an
/// exchange, and without the bias some small block would need that in every other round. A larger bias
/// renumbers hot targets more often (journal/small-rounds.md).
inline constexpr StateId kRemainderBias = 2;

/// The touched subblocks of one block in one range of fingerprints.
struct Tally {
  std::uint32_t order;
  StateId subblock_count;
  StateId member_count;
  StateId largest_subblock_size;
};

/// How to number the subblocks of a Tally. Offsets count the new blocks of one owner in this round.
struct NumberingDecision {
  StateId first_offset;
  std::uint32_t
      has_retained_subblock;  ///< Whether the first largest of these subblocks keeps the block's number.
  StateId earlier_child_count = 0;  ///< The new blocks of this block before `first_offset`.
};

/// The untouched remainder of `block` becomes a new block.
struct RemainderMove {
  BlockId block;
  StateId offset;
  StateId size;
};

struct Numbering {
  Buffer<NumberingDecision> decisions;  ///< One per tally.
  Buffer<RemainderMove> remainder_moves;
  StateId split_block_count = 0;
  StateId new_block_count = 0;
  StateId renumbered_count = 0;  ///< The members of the new blocks.
};

/// `tallies` ascend by block order, then by fingerprint range. `get_size` returns a block's size, which is
/// set to that of the subblock that keeps the number.
Numbering number_subblocks(std::span<const Tally> tallies, const BlockLayout& layout,
                           absl::FunctionRef<StateId&(BlockId)> get_size);

/// The answer to a key.
struct Assignment {
  Assignment add_base(BlockId first_block) const {
    return {offset_plus_one + first_block * static_cast<StateId>(offset_plus_one != 0), size_class,
            child_index};
  }

  StateId offset_plus_one;  ///< 0 if the states keep their block.
  /// Of the new block. If there is none, kSingleton or else kLight, which stands for no change.
  SizeClass size_class;
  StateId child_index = 0;  ///< From 1, among the new blocks of the old one. 0 if there is none.
};

struct Split {
  Numbering numbering;
  Outbox<Assignment> assignments;  ///< One for each key, in the shape of the messages.
};

/// Groups the keys that one rank received.
class Splitter {
 public:
  /// Unless `lists_holders`, for_each_member_count names only source 0.
  Splitter(StateId heavy_block_size, bool lists_holders)
      : heavy_block_size_(heavy_block_size), lists_holders_(lists_holders) {}

  /// Groups `messages`, which are indexed by source rank, into subblocks, and passes one tally per block to
  /// `number_tallies`, in ascending order.
  Split split_blocks(std::span<const Buffer<Key>> messages,
                     absl::FunctionRef<Numbering(std::span<const Tally>)> number_tallies);

  /// After split_blocks, calls `visit(order, offset, source, count)` for each source of each new block that
  /// has several members. The calls for a block are adjacent and ascend by source, and the sum of their
  /// counts is its size.
  template <typename Visit>
  void for_each_member_count(Visit visit) const {
    std::uint32_t previous_subblock = kNoState;
    for (const std::uint64_t pair : holders_) {
      const std::uint32_t subblock = get_high(pair);
      visit(subblocks_[subblock].order, subblock_assignments_[subblock].offset_plus_one - 1, get_low(pair),
            select_value(subblock != previous_subblock, subblocks_[subblock].size, 0U));
      previous_subblock = subblock;
    }
  }

 private:
  struct IndexedKey {
    Key key;
    std::uint32_t index;  ///< In the concatenated messages.
  };
  struct Subblock {
    std::uint32_t order;
    StateId size;
  };

  static void sort_indexes(std::span<const IndexedKey> keys, std::uint64_t index_mask,
                           std::span<std::uint64_t> indexes);
  static Buffer<std::uint32_t> partition_keys(std::span<const Buffer<Key>> messages,
                                              std::span<IndexedKey> keys);
  Buffer<Tally> tally_keys(std::span<const Buffer<Key>> messages);
  void append_subblocks(std::span<const IndexedKey> keys);
  void find_subblocks(std::span<const Buffer<Key>> messages);
  void combine_and_find_subblocks(std::span<const Buffer<Key>> messages, std::size_t key_count);
  void assign_subblocks(std::span<const Tally> tallies, std::span<const NumberingDecision> decisions);
  void list_holders(std::span<const Buffer<Assignment>> assignments);

  StateId heavy_block_size_;
  bool lists_holders_;
  bool expects_equal_keys_ = true;
  KeyCombiner combiner_;
  Buffer<std::uint32_t> key_subblocks_;  ///< For each key of the concatenated messages, its subblock.
  Buffer<std::uint64_t> holders_;        ///< Ascending (subblock, source) pairs.
  Buffer<Subblock> subblocks_;
  Buffer<Assignment> subblock_assignments_;
};

}  // namespace dfamin
