#pragma once

#include "refine/block_layout.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Tells the owner of a new block that one rank holds some of its members.
struct BlockMemberCount {
  BlockId block;
  PackedId count_and_rank;  ///< Packed by BlockTable::announce_members.
};

/// What a rank knows about the blocks that it owns: their weighted sizes, and which ranks hold their members.
/// Blocks that are born with one member are never entered.
class BlockTable {
 public:
  /// Unless `needs_holders`, all ranks count as holders of every block.
  BlockTable(const Shard& shard, bool needs_holders);

  const BlockLayout& get_layout() const { return layout_; }

  StateId& get_size(BlockId block) { return sizes_[layout_.locate_block(block).index]; }
  /// Returns the index of the block `sort_key` in get_sizes, if this rank owns it.
  LocalIndex get_slot(BlockSortKey sort_key) const { return layout_.get_slot(sort_key, rank_); }
  std::span<const StateId> get_sizes() const { return sizes_; }
  std::span<StateId> get_sizes() { return sizes_; }

  void spill_sizes(SpilledArrays& arrays) { arrays.spill_array(sizes_); }
  void spill_holders(SpilledArrays& arrays) {
    arrays.spill_array(holder_offsets_);
    arrays.spill_array(holder_lists_);
  }

  bool lists_holders() const { return rank_bits_ != 0; }
  /// A superset of the ranks that hold members of `block`, without repetitions.
  std::span<const CompactRank> get_holders(BlockId block) const;

  /// Appends to the message for the owner of `block` that `holder` has members of weighted size `count`.
  void announce_members(BlockId block, Rank holder, StateCount count,
                        Outbox<BlockMemberCount>& outbox) const {
    Buffer<BlockMemberCount>& member_counts = outbox[layout_.locate_block(block).rank];
    const StateCount max_count = kNoState >> rank_bits_;
    if (rank_bits_ == 0 && !member_counts.empty() && member_counts.back().block == block) {
      member_counts.back().count_and_rank += count;
      return;
    }
    if (rank_bits_ == 0) holder = 0;
    for (; count > max_count; count -= max_count)
      member_counts.push_back({block, max_count << rank_bits_ | holder});
    member_counts.push_back({block, count << rank_bits_ | holder});
  }

  /// Enters new blocks. The member_counts of one block are adjacent, and so are those of one block and
  /// holder.
  void add_blocks(std::span<const BlockMemberCount> member_counts);

  /// Like add_blocks, for member_counts in any order.
  void add_unsorted_blocks(std::span<const Buffer<BlockMemberCount>> member_counts);

 private:
  BlockLayout layout_;
  Rank rank_;
  unsigned rank_bits_;  ///< 0 if all ranks count as holders of every block.
  Buffer<StateId> sizes_;
  Buffer<std::uint32_t> holder_offsets_;
  Buffer<CompactRank> holder_lists_;  ///< Each list is its length, then its ranks. The first has all ranks.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
