#pragma once

#include "base/hash.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A lossy set of the states that a rank has sent lately, so that it does not send a hot target again.
class RecentStates {
 public:
  explicit RecentStates(StateCount state_count)
      : slot_bits_(std::min<unsigned>(get_bit_width(state_count), kMaxSlotBits)),
        states_(std::size_t{1} << slot_bits_, kNoState) {}

  /// Returns false only if `state` was inserted before.
  bool insert_state(StateId state) {
    return std::exchange(states_[hash_to_slot(state, slot_bits_)], state) != state;
  }

  bool contains_state(StateId state) const { return states_[hash_to_slot(state, slot_bits_)] == state; }

 private:
  static constexpr unsigned kMaxSlotBits = 16;

  unsigned slot_bits_;
  Buffer<StateId> states_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
