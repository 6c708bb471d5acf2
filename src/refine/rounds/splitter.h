// Turns keys into numbered parts. Has no communication: exchange rounds and tree rounds both use it, and so
// give the same numbers.
//
// The parts of a block are its untouched remainder, then one part per distinct fingerprint in ascending
// order. The first largest part keeps the block's number, so a state is renumbered at most log2(state_count)
// + kRemainderBias times. The other parts are numbered consecutively, in the order of BlockLayout.
#pragma once

#include <absl/functional/function_ref.h>

#include "refine/rounds/keys.h"

namespace dfamin {

/// A remainder counts as larger by this many members. No key names its states, so renumbering it costs an
/// exchange, and without the bias some small block would need that in every other round. A larger bias
/// renumbers hot targets more often (journal/small-rounds.md).
inline constexpr StateId kRemainderBias = 2;

/// The touched parts of one block in one range of fingerprints.
struct Tally {
  std::uint32_t order;
  StateId part_count;
  StateId member_count;
  StateId largest_part_size;
};

/// How to number the parts of a Tally. Offsets count the new blocks of one owner in this round.
struct Verdict {
  StateId first_offset;
  std::uint32_t has_keeper;  ///< Whether the first largest of these parts keeps the block's number.
};

/// The untouched remainder of `block` becomes a new block.
struct RemainderMove {
  BlockId block;
  StateId offset;
  StateId size;
};

struct Numbering {
  Buffer<Verdict> verdicts;  ///< One per tally.
  Buffer<RemainderMove> remainder_moves;
  StateId split_block_count = 0;
  StateId new_block_count = 0;
  StateId renumbered_count = 0;  ///< The members of the new blocks.
};

/// `tallies` ascend by block order, then by fingerprint range. `get_size` returns a block's size, which is
/// set to that of the part that keeps the number.
Numbering number_parts(std::span<const Tally> tallies, const BlockLayout& layout,
                       absl::FunctionRef<StateId&(BlockId)> get_size);

/// The answer to a key.
struct Assignment {
  Assignment add_base(BlockId first_block) const {
    return {offset_plus_one + first_block * static_cast<StateId>(offset_plus_one != 0), size_class};
  }

  StateId offset_plus_one;  ///< 0 if the states keep their block.
  /// Of the new block. If there is none, kSingleton or else kLight, which stands for no change.
  SizeClass size_class;
};

/// Groups the keys that one rank received.
class Splitter {
 public:
  /// Unless `lists_holders`, for_each_holding names only source 0.
  Splitter(StateId heavy_block_size, bool lists_holders)
      : heavy_block_size_(heavy_block_size), lists_holders_(lists_holders) {}

  /// `messages` is indexed by source rank. Returns one tally per block, in ascending order.
  Buffer<Tally> tally_keys(std::span<const Buffer<Key>> messages);

  /// Takes one verdict per tally. Returns an assignment for each key, in the shape of `messages`.
  Outbox<Assignment> assign_keys(std::span<const Tally> tallies, std::span<const Verdict> verdicts);

  /// After assign_keys, calls `visit(order, offset, source, count)` for each source of each new block that
  /// has several members. The calls for a block are adjacent and ascend by source, and the sum of their
  /// counts is its size.
  template <typename Visit>
  void for_each_holding(Visit visit) const {
    std::uint32_t previous_part = kNoState;
    for (const std::uint64_t pair : holders_) {
      const std::uint32_t part = get_high(pair);
      visit(parts_[part].order, part_assignments_[part].offset_plus_one - 1, get_low(pair),
            select_value(part != previous_part, parts_[part].size, 0U));
      previous_part = part;
    }
  }

 private:
  struct IndexedKey {
    Key key;
    std::uint32_t index;  ///< In the concatenated messages.
  };
  struct Part {
    std::uint32_t order;
    StateId size;
  };

  static void sort_indexes(std::span<const IndexedKey> keys, std::uint64_t index_mask,
                           std::span<std::uint64_t> indexes);
  static Buffer<std::uint32_t> partition_keys(std::span<const Buffer<Key>> messages,
                                              std::span<IndexedKey> keys);
  void append_parts(std::span<const IndexedKey> keys);
  void find_parts(std::span<const Buffer<Key>> messages);
  void combine_and_find_parts(std::span<const Buffer<Key>> messages, std::size_t key_count);
  void assign_parts(std::span<const Tally> tallies, std::span<const Verdict> verdicts);
  void list_holders(std::span<const Buffer<Assignment>> assignments);

  StateId heavy_block_size_;
  bool lists_holders_;
  bool expects_equal_keys_ = true;
  KeyCombiner combiner_;
  Buffer<std::size_t> message_sizes_;
  Buffer<std::uint32_t> key_parts_;  ///< For each key of the concatenated messages, its part.
  Buffer<std::uint64_t> holders_;    ///< Ascending (part, source) pairs.
  Buffer<Part> parts_;
  Buffer<Assignment> part_assignments_;
};

}  // namespace dfamin
