#include "refine/split/block_table.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// With fewer ranks, notifying all of them costs less than keeping lists.
constexpr Rank kMinListedRankCount = 5;

}  // namespace

BlockTable::BlockTable(const Shard& shard, bool needs_holders)
    : layout_(shard.shape.state_count, shard.placement.get_shares()),
      rank_(shard.rank),
      rank_bits_(
          !needs_holders || shard.rank_count < kMinListedRankCount ? 0 : get_bit_width(shard.rank_count - 1)),
      sizes_(layout_.get_slot_count(shard.rank)),
      holder_offsets_(rank_bits_ == 0 ? 0 : sizes_.size()) {
  holder_lists_.push_back(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank) holder_lists_.push_back(rank);
}

std::span<const CompactRank> BlockTable::get_holders(BlockId block) const {
  const std::size_t offset = rank_bits_ == 0 ? 0 : holder_offsets_[layout_.locate_block(block).index];
  return {&holder_lists_[offset + 1], holder_lists_[offset]};
}

void BlockTable::add_blocks(std::span<const BlockMemberCount> member_counts) {
  if (rank_bits_ == 0) {
    const BlockSlots slots = layout_.get_slots(rank_);
    BlockId previous = kNoBlock;
    StateCount size = 0;
    for (const auto [block, count] : member_counts) {
      size = select_value(block == std::exchange(previous, block), size, 0U) + count;
      sizes_[slots.get_block_slot(block)] = size;
    }
    return;
  }
  for (auto member_count = member_counts.begin(); member_count != member_counts.end();) {
    const BlockId block = member_count->block;
    const std::size_t list_offset = holder_lists_.size();
    holder_lists_.push_back(std::numeric_limits<CompactRank>::max());
    StateCount size = 0;
    for (; member_count != member_counts.end() && member_count->block == block; ++member_count) {
      size += member_count->count_and_rank >> rank_bits_;
      const auto holder = static_cast<CompactRank>(member_count->count_and_rank & ((1U << rank_bits_) - 1));
      if (holder != holder_lists_.back()) holder_lists_.push_back(holder);
    }
    const LocalIndex slot = layout_.locate_block(block).index;
    sizes_[slot] = size;
    holder_lists_[list_offset] = holder_lists_.size() - list_offset - 1;
    const bool keeps_list = list_offset <= std::numeric_limits<std::uint32_t>::max();
    if (!keeps_list) holder_lists_.resize(list_offset);
    holder_offsets_[slot] = keeps_list ? narrow_cast(list_offset) : 0;
  }
}

void BlockTable::add_unsorted_blocks(std::span<const Buffer<BlockMemberCount>> member_counts) {
  // The rotation moves the holder above the count, so that the keys sort by block, then holder.
  const auto rotation = static_cast<int>(rank_bits_);
  using CountKey = SortKey<BlockId, StateCount>;
  Buffer<CountKey> keys;
  for (const Buffer<BlockMemberCount>& message : member_counts) {
    for (const BlockMemberCount& member_count : message) {
      keys.push_back({member_count.block, std::rotr(StateCount{member_count.count_and_rank}, rotation)});
    }
  }
  sort_keys(keys);
  Buffer<BlockMemberCount> sorted(keys.size());
  std::ranges::transform(keys, sorted.begin(), [&](CountKey key) {
    return BlockMemberCount{key.get_high(), std::rotl(key.get_low(), rotation)};
  });
  add_blocks(sorted);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
