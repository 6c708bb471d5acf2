#pragma once

#include <array>

#include "base/sort.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A lossy record of the least key that this rank has offered to each state, for hot targets.
class OfferCache {
 public:
  explicit OfferCache(StateCount state_count)
      : slot_bits_(std::min<unsigned>(get_bit_width(state_count), kMaxSlotBits)),
        slots_(std::size_t{1} << slot_bits_, Slot(kNoState, 0).get_word()) {}

  /// Returns the `targets` of `source`, without itself and most of those that have had an offer of at most
  /// `key`. Has no unpredictable branch. The result is valid until the next call.
  std::span<const StateId> insert_offers(std::span<const StateId> targets, SearchDepth key, StateId source) {
    StateId* end = new_targets_.data();
    for (const StateId target : targets) {
      DoubleId& slot = slots_[hash_to_slot(target, slot_bits_)];
      const DoubleId offer = Slot(target, key).get_word();
      const bool is_new = select_value<DoubleId>(target == source, 0, offer - slot) > key;
      slot = select_value(is_new, offer, slot);
      *end = target;
      end += static_cast<std::size_t>(is_new);
    }
    return {new_targets_.data(), end};
  }

 private:
  using Slot = SortKey<StateId, SearchDepth>;

  static constexpr unsigned kMaxSlotBits = 16;

  unsigned slot_bits_;
  Buffer<DoubleId> slots_;
  std::array<StateId, kMaxSymbolCount> new_targets_{};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
