#pragma once

#include "refine/bitmap.h"
#include "refine/blocks.h"
#include "refine/sort.h"

namespace dfamin {

struct Member {
  StateId state = kNoState;
  BlockId block = kNoBlock;         ///< kNoBlock for an unreachable state.
  BlockId parent_block = kNoBlock;  ///< The block that `block` split from.
  SizeClass size_class : 2;         ///< kLeaf, which is 0, for an unreachable state.
  StateId weight : 30 = 1;          ///< See splitter.h.
};

/// The fields of a Member that a round reads for each touched state. Those reads miss the cache, so the
/// rounds keep them in an array of their own.
struct BlockMembership {
  BlockId block;
  SizeClass size_class : 2;
  StateId weight : 30;
};

/// The block of each state of this rank.
using Partition = IndexedBuffer<LocalIndex, Member>;

/// The positions of the states that are not known to be alone in their block.
class SplittableStates {
 public:
  explicit SplittableStates(std::size_t position_count) : bitmap_(position_count) {}

  void insert_state(Position position) {
    bitmap_.set_bit(position);
    ++count_;
  }
  void erase_state(Position position) {
    bitmap_.clear_bit(position);
    --count_;
  }
  const Bitmap& get_bitmap() const { return bitmap_; }
  std::size_t get_count() const { return count_; }

 private:
  Bitmap bitmap_;
  std::size_t count_ = 0;
};

/// A state with a nonzero fingerprint.
struct TouchedState {
  Position position;
  std::uint32_t key_index;
};

/// Finds the untouched members of a block, which is needed only when they are not its largest subblock.
///
/// It uses a sorted list of the members, which is built on demand, and dropped when many states have moved
/// since. While that happens often, a wide round scans the untouched states instead.
class MemberIndex {
 public:
  /// Records that a state joined `block`, which can split. Requires that `block` is greater than all blocks
  /// at the last call of find_remainders.
  void add_member(BlockId block, Position position) {
    ++moved_count_;
    if (entries_.size() == entries_.capacity()) entries_.clear();
    if (!entries_.empty()) entries_.push_back(pack_pair(block, position));
  }

  /// Returns the `members` of `blocks` that are not among the ascending `touched_states`, in ascending order
  /// and with the index of the block as `key_index`. The amortized time is proportional to the number of
  /// touched and returned states, times a logarithm.
  Buffer<TouchedState> find_remainders(std::span<const BlockMembership> members,
                                       std::span<const TouchedState> touched_states,
                                       std::span<const BlockId> blocks);

 private:
  void sort_entries(std::span<const BlockMembership> members);
  std::span<const std::uint64_t> find_entries(std::span<const BlockMembership> members, BlockId block);

  /// (block, position), or empty if the list is not built. Stale if the state has since left the block.
  Buffer<std::uint64_t> entries_;
  std::size_t sorted_count_ = 0;
  std::size_t moved_count_ = 0;  ///< Since the last call of find_remainders.
};

}  // namespace dfamin
