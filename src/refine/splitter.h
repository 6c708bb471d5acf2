// Turns keys into numbered parts. Has no communication: exchange rounds and tree rounds both use it, and so
// give the same numbers.
//
// The parts of a block are its untouched remainder, then one part per distinct fingerprint in ascending
// order. The first largest part keeps the block's number, so a state is renumbered at most log2(state_count)
// + kRemainderBias times. The other parts are numbered consecutively, in the order of BlockLayout.
#pragma once

#include <absl/functional/function_ref.h>

#include "refine/keys.h"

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
  explicit Splitter(StateId heavy_block_size) : heavy_block_size_(heavy_block_size) {}

  /// `messages` is indexed by source rank. Returns one tally per block, in ascending order.
  Buffer<Tally> tally_keys(std::span<const Buffer<Key>> messages);

  /// Takes one verdict per tally. Returns an assignment for each key, in the shape of `messages`.
  Outbox<Assignment> assign_keys(std::span<const Tally> tallies, std::span<const Verdict> verdicts);

  /// After assign_keys, calls `visit(order, offset, source, count)` for each key of each new block that has
  /// several members. The keys of a block are adjacent and ascend by source.
  template <typename Visit>
  void for_each_holding(Visit visit) const {
    for (const Item& item : items_) {
      const Part& part = parts_[item.part];
      visit(part.order, part_assignments_[item.part].offset_plus_one - 1, item.source, item.count);
    }
  }

 private:
  struct SourcedKey {
    Key key;
    Rank source;
    std::uint32_t index;  ///< In the concatenated messages.
  };
  struct Item {
    std::uint32_t part;
    Rank source;
    StateId count;
  };
  struct Part {
    std::uint32_t order;
    StateId size;
  };

  static void sort_indexes(std::span<const SourcedKey> keys, std::uint64_t index_mask,
                           std::span<std::uint64_t> indexes);
  static Buffer<std::uint32_t> partition_keys(std::span<const Buffer<Key>> messages,
                                              std::span<SourcedKey> keys);
  void append_parts(std::span<const SourcedKey> keys);
  void find_parts(std::span<const Buffer<Key>> messages);
  void assign_parts(std::span<const Tally> tallies, std::span<const Verdict> verdicts);

  StateId heavy_block_size_;
  Buffer<std::size_t> message_sizes_;
  Buffer<std::uint32_t> key_parts_;  ///< For each key of the concatenated messages, its part.
  /// The keys in ascending order. After assign_keys, only those of new blocks with several members.
  Buffer<Item> items_;
  Buffer<Part> parts_;
  Buffer<Assignment> part_assignments_;
};

}  // namespace dfamin
