#pragma once

#include <bit>

#include "automaton/types.h"

namespace dfamin {

/// A lossy set of the states that a rank need not send again: a direct-mapped cache of the words of a bitmap.
/// It is exact up to 2^23 states.
class RecentStates {
 public:
  explicit RecentStates(StateId state_count)
      : slots_(std::min(std::bit_ceil(state_count / kWordBits + 1), 1U << kMaxSlotBits), Slot{}) {}

  /// Returns false only if `state` was inserted before.
  bool insert_state(StateId state) {
    const std::uint32_t word_index = state / kWordBits;
    const std::uint32_t mask = 1U << (state % kWordBits);
    Slot& slot = slots_[(word_index ^ word_index >> kMaxSlotBits) % (1U << kMaxSlotBits)];
    const std::uint32_t bits = slot.bits * static_cast<std::uint32_t>(slot.word_index == word_index);
    slot = {word_index, bits | mask};
    return (bits & mask) == 0;
  }

 private:
  static constexpr unsigned kWordBits = 32;
  static constexpr unsigned kMaxSlotBits = 18;

  struct Slot {
    std::uint32_t word_index = 0;
    std::uint32_t bits = 0;
  };

  Buffer<Slot> slots_;
};

}  // namespace dfamin
