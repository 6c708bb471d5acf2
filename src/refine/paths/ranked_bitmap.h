#pragma once

#include "refine/bitmap.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A constant set of indexes, which numbers its members in ascending order.
class RankedBitmap {
 public:
  RankedBitmap() = default;
  RankedBitmap(Bitmap bitmap, std::size_t bit_count)
      : bitmap_(std::move(bitmap)), first_ranks_(bit_count / Bitmap::kWordBits + 1) {
    for (std::size_t word = 0; word < first_ranks_.size(); ++word) {
      first_ranks_[word] = member_count_;
      member_count_ = narrow_cast(std::uint64_t{member_count_} + std::popcount(bitmap_.get_word(word)));
    }
  }

  const Bitmap& get_bitmap() const { return bitmap_; }
  std::uint32_t get_member_count() const { return member_count_; }

  /// Calls `visit(index)` for each member, in ascending order.
  void for_each_member(auto visit) const {
    for (std::size_t word = 0; word < first_ranks_.size(); ++word)
      for_each_bit(bitmap_.get_word(word), word * Bitmap::kWordBits, visit);
  }

  /// Returns the number of members below `index`.
  std::uint32_t get_rank(std::size_t index) const {
    const std::size_t word = index / Bitmap::kWordBits;
    const std::uint64_t lower_bits = (std::uint64_t{1} << index % Bitmap::kWordBits) - 1;
    return first_ranks_[word] + std::popcount(bitmap_.get_word(word) & lower_bits);
  }

 private:
  Bitmap bitmap_{0};
  Buffer<std::uint32_t> first_ranks_;  ///< By word.
  std::uint32_t member_count_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
