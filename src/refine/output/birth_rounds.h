#pragma once

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Finds the birth round of a block in constant expected time.
class BirthRounds {
 public:
  explicit BirthRounds(std::span<const StateNumber> block_counts)
      : block_counts_(block_counts),
        shift_(get_bit_width(block_counts.back() / (4 * block_counts.size() + kMinSlotCount))) {
    for (std::uint64_t slot = 0; slot <= (std::uint64_t{block_counts.back()} >> shift_) + 1; ++slot) {
      first_rounds_.push_back(
          narrow_cast(std::ranges::upper_bound(block_counts, slot << shift_) - block_counts.begin()));
    }
  }

  std::uint32_t find_round(BlockId block) const {
    const std::uint32_t* slot = &first_rounds_[block >> shift_];
    return narrow_cast(
        std::upper_bound(block_counts_.begin() + slot[0], block_counts_.begin() + slot[1], block) -
        block_counts_.begin());
  }

 private:
  /// With this many, few slots contain the end of a round, so the search is predictable.
  static constexpr std::size_t kMinSlotCount = 1024;

  std::span<const StateNumber> block_counts_;
  unsigned shift_;
  Buffer<std::uint32_t> first_rounds_;  ///< The birth round of every 2^shift_-th block.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
