#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "automaton/types.h"
#include "generate/random_stream.h"

namespace dfamin {

/// A pseudo-random permutation of [0, `size`) in O(sqrt(size)) memory: a three-round Feistel network on the
/// high and low half of a value, with tabulated round functions. Under 2 sqrt(size) last values are fixed.
class Permutation {
 public:
  Permutation(StateNumber size, RandomStream random)
      : low_bits_(std::bit_width(size) / 2),
        low_mask_((1U << low_bits_) - 1),
        high_count_(size >> low_bits_),
        first_offsets_(draw_table(low_mask_ + 1, high_count_, random)),
        low_keys_(draw_table(high_count_, low_mask_ + 1, random)),
        last_offsets_(draw_table(low_mask_ + 1, high_count_, random)) {}

  StateNumber get_image(StateNumber value) const {
    if (value >> low_bits_ == high_count_) return value;
    const StateNumber high = rotate_high(value >> low_bits_, first_offsets_[value & low_mask_]);
    const StateNumber low = (value & low_mask_) ^ low_keys_[high];
    return rotate_high(high, last_offsets_[low]) << low_bits_ | low;
  }

  StateNumber get_preimage(StateNumber value) const {
    if (value >> low_bits_ == high_count_) return value;
    const StateNumber high = rotate_high(value >> low_bits_, high_count_ - last_offsets_[value & low_mask_]);
    const StateNumber low = (value & low_mask_) ^ low_keys_[high];
    return rotate_high(high, high_count_ - first_offsets_[low]) << low_bits_ | low;
  }

 private:
  using Table = std::vector<std::uint32_t>;

  static Table draw_table(StateNumber size, StateNumber limit, RandomStream& random) {
    Table table(size);
    for (std::uint32_t& entry : table) entry = random.draw_uniform(get_low_bits(limit));
    return table;
  }

  /// Adds modulo `high_count_`. If the subtraction wraps around, the minimum discards it.
  StateNumber rotate_high(StateNumber high, StateNumber offset) const {
    return std::min(high + offset, high + offset - high_count_);
  }

  unsigned low_bits_;
  StateNumber low_mask_;
  StateNumber high_count_;
  Table first_offsets_;
  Table low_keys_;
  Table last_offsets_;
};

}  // namespace dfamin
