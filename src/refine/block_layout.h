#pragma once

#include <bit>
#include <vector>

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The position of a block in the order of BlockOrder.
using BlockSortKey = StateId;

/// Orders the blocks. Groups of consecutive blocks are assigned to buckets cyclically, and blocks are ordered
/// by (bucket, block). The bucket count depends only on the state count.
class BlockOrder {
 public:
  explicit BlockOrder(StateCount state_count) {
    constexpr unsigned kMaxGroupBits = 6;
    constexpr unsigned kMaxBucketBits = 18;
    const unsigned block_bits = get_bit_width(std::min(state_count, kMaxStateCount - 1));
    group_bits_ = std::min(kMaxGroupBits, block_bits / 4);
    bucket_bits_ = std::min(kMaxBucketBits, (block_bits - group_bits_) * 3 / 4);
    layer_bits_ = block_bits - group_bits_ - bucket_bits_;
  }

  /// A bijection whose results sort in the global order.
  BlockSortKey get_sort_key(BlockId block) const {
    return (BlockSortKey{get_bucket(block)} << layer_bits_ | get_layer(block)) << group_bits_ |
           keep_bits(block, group_bits_);
  }

  /// The inverse of get_sort_key.
  BlockId get_block(BlockSortKey sort_key) const {
    const StateId layer = get_sort_key_layer(sort_key);
    const std::uint32_t group = keep_bits(get_sort_key_bucket(sort_key) * kInverseMultiplier, bucket_bits_);
    return BlockId((layer << bucket_bits_ | group) << group_bits_ | keep_bits(sort_key, group_bits_));
  }

  unsigned get_bucket_bits() const { return bucket_bits_; }
  std::uint32_t get_bucket(BlockId block) const {
    return keep_bits((block >> group_bits_) * kMultiplier, bucket_bits_);
  }
  std::uint32_t get_sort_key_bucket(BlockSortKey sort_key) const {
    return narrow_cast(sort_key >> (group_bits_ + layer_bits_));
  }

 private:
  friend class BlockLayout;
  friend class BlockSlots;

  // The groups of one round are consecutive. The multiplication scatters them over the ranks.
  static constexpr std::uint32_t kMultiplier = 0x278DD;
  static constexpr std::uint32_t kInverseMultiplier = 0xB96C1F75;
  static_assert(kMultiplier * kInverseMultiplier == 1);

  /// Requires `bits` < 32.
  static std::uint32_t keep_bits(StateId value, unsigned bits) {
    return get_low_bits(value) & ((1U << bits) - 1);
  }
  std::uint32_t get_sort_key_layer(BlockSortKey sort_key) const {
    return keep_bits(sort_key >> group_bits_, layer_bits_);
  }
  std::uint32_t get_layer(BlockId block) const { return narrow_cast(block >> (group_bits_ + bucket_bits_)); }

  unsigned group_bits_ = 0;
  unsigned bucket_bits_ = 0;
  unsigned layer_bits_ = 0;  ///< A layer has one group in each bucket.
};

/// Indexes the per-block arrays of one rank.
class BlockSlots : public BlockOrder {
 public:
  BlockSlots(const BlockOrder& order, std::uint32_t first_bucket, std::uint32_t bucket_count)
      : BlockOrder(order), first_bucket_(first_bucket), bucket_count_(bucket_count) {}

  /// Requires that the rank owns the block `sort_key`.
  LocalIndex get_slot(BlockSortKey sort_key) const {
    return make_slot(get_sort_key_layer(sort_key), get_sort_key_bucket(sort_key), sort_key);
  }
  /// Requires that the rank owns `block`.
  LocalIndex get_block_slot(BlockId block) const {
    return make_slot(get_layer(block), get_bucket(block), block);
  }

 private:
  LocalIndex make_slot(std::uint32_t layer, std::uint32_t bucket, StateId low_bits) const {
    return LocalIndex((layer * bucket_count_ + bucket - first_bucket_) << group_bits_ |
                      keep_bits(low_bits, group_bits_));
  }

  std::uint32_t first_bucket_;
  std::uint32_t bucket_count_;
};

/// Assigns the blocks to ranks. A rank owns consecutive buckets. The rank of a new block in the global order
/// is therefore its local rank plus a prefix sum over the ranks, whatever their count.
class BlockLayout : public BlockOrder {
 public:
  BlockLayout(StateCount state_count, const RankShares& shares)
      : BlockOrder(state_count),
        shares_(shares),
        layer_count_(((state_count - 1) >> (group_bits_ + bucket_bits_)) + 1) {
    for (Rank rank = 0; rank <= shares.get_rank_count(); ++rank) {
      first_buckets_.push_back(narrow_cast(shares.get_first_value(rank, bucket_bits_)));
    }
  }

  Rank get_sort_key_owner(BlockSortKey sort_key) const {
    return get_bucket_owner(get_sort_key_bucket(sort_key));
  }

  /// Returns the owner of `block`, and its index in the owner's per-block arrays.
  StateLocation locate_block(BlockId block) const {
    const Rank rank = get_bucket_owner(get_bucket(block));
    return {rank, get_slots(rank).get_block_slot(block)};
  }

  /// Returns the index of the block `sort_key` in the per-block arrays of its `owner`.
  LocalIndex get_slot(BlockSortKey sort_key, Rank owner) const { return get_slots(owner).get_slot(sort_key); }
  BlockSlots get_slots(Rank owner) const { return {*this, first_buckets_[owner], get_bucket_count(owner)}; }

  /// The size of the per-block arrays of `rank`.
  std::size_t get_slot_count(Rank rank) const { return layer_count_ * get_bucket_count(rank) << group_bits_; }

 private:
  Rank get_bucket_owner(std::uint64_t bucket) const { return shares_.find_owner(bucket, bucket_bits_); }
  std::uint32_t get_bucket_count(Rank rank) const { return first_buckets_[rank + 1] - first_buckets_[rank]; }

  RankShares shares_;
  std::size_t layer_count_;
  std::vector<std::uint32_t> first_buckets_;  ///< By rank.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
