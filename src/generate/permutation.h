#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "generate/random_stream.h"
#include "rows/ids.h"

namespace dfamin {

/// A pseudo-random permutation of [0, `size`) in O(sqrt(size)) memory: a three-round Feistel network on the
/// high and low half of a value, with tabulated round functions. Under 2 sqrt(size) last values are fixed.
class Permutation {
 public:
  Permutation(StateId size, RandomStream random)
      : low_bits_(std::bit_width(size) / 2),
        low_mask_((1U << low_bits_) - 1),
        high_count_(size >> low_bits_),
        first_offsets_(draw_table(low_mask_ + 1, high_count_, random)),
        low_keys_(draw_table(high_count_, low_mask_ + 1, random)),
        last_offsets_(draw_table(low_mask_ + 1, high_count_, random)) {}

  StateId get_image(StateId value) const {
    if (value >> low_bits_ == high_count_) return value;
    const StateId high = rotate_high(value >> low_bits_, first_offsets_[value & low_mask_]);
    const StateId low = (value & low_mask_) ^ low_keys_[high];
    return rotate_high(high, last_offsets_[low]) << low_bits_ | low;
  }

  StateId get_preimage(StateId value) const {
    if (value >> low_bits_ == high_count_) return value;
    const StateId high = rotate_high(value >> low_bits_, high_count_ - last_offsets_[value & low_mask_]);
    const StateId low = (value & low_mask_) ^ low_keys_[high];
    return rotate_high(high, high_count_ - first_offsets_[low]) << low_bits_ | low;
  }

 private:
  using Table = std::vector<std::uint16_t>;

  static Table draw_table(StateId size, StateId limit, RandomStream& random) {
    Table table(size);
    for (std::uint16_t& entry : table) entry = random.draw_uniform(limit);
    return table;
  }

  /// Adds modulo `high_count_`. If the subtraction wraps around, the minimum discards it.
  StateId rotate_high(StateId high, StateId offset) const {
    return std::min(high + offset, high + offset - high_count_);
  }

  unsigned low_bits_;
  StateId low_mask_;
  StateId high_count_;
  Table first_offsets_;
  Table low_keys_;
  Table last_offsets_;
};

}  // namespace dfamin
