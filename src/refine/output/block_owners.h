#pragma once

#include "refine/certificate/block_records.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Assigns a range of blocks to the ranks in short cycles, in proportion to their shares. Unlike in a
/// BlockLayout, the slots of each rank ascend with the blocks.
class BlockOwners {
 public:
  BlockOwners(const RankShares& shares, BlockRange blocks)
      : shares_(shares), blocks_(blocks), cycle_bits_(get_bit_width(shares.get_rank_count()) + kRunBits) {
    for (Rank rank = 0; rank <= shares.get_rank_count(); ++rank)
      first_offsets_.push_back(narrow_cast(shares.get_first_value(rank, cycle_bits_)));
  }

  BlockRange get_blocks() const { return blocks_; }

  StateLocation locate_block(StateId block) const {
    const std::uint32_t offset = get_low_bits(block - blocks_.first) & ((1U << cycle_bits_) - 1);
    const Rank rank = shares_.find_owner(offset, cycle_bits_);
    return {rank, LocalIndex(get_cycle(block) * get_run_length(rank) + offset - first_offsets_[rank])};
  }

  std::size_t get_slot_count(Rank rank) const { return (get_cycle(blocks_.end) + 1) * get_run_length(rank); }

 private:
  /// A rank owns about 2^kRunBits consecutive blocks.
  static constexpr unsigned kRunBits = 6;

  std::size_t get_cycle(StateId block) const { return (block - blocks_.first) >> cycle_bits_; }
  std::uint32_t get_run_length(Rank rank) const { return first_offsets_[rank + 1] - first_offsets_[rank]; }

  const RankShares& shares_;
  BlockRange blocks_;
  unsigned cycle_bits_;
  std::vector<std::uint32_t> first_offsets_;  ///< In a cycle, by rank.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
