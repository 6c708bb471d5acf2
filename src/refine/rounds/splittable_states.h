#pragma once

#include "refine/bitmap.h"
#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
