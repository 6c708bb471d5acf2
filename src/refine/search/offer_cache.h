#pragma once

#include <array>

#include "automaton/types.h"
#include "refine/sort.h"

namespace dfamin {

/// A lossy record of the least key that this rank has offered to each state, for hot targets.
class OfferCache {
 public:
  explicit OfferCache(StateId state_count)
      : slot_bits_(std::min<unsigned>(std::bit_width(state_count), kMaxSlotBits)),
        slots_(std::size_t{1} << slot_bits_, pack_pair(kNoState, 0)) {}

  /// Returns the `targets` of `source`, without itself and most of those that have had an offer of at most
  /// `key`. Has no unpredictable branch. The result is valid until the next call.
  std::span<const StateId> insert_offers(std::span<const StateId> targets, std::uint32_t key,
                                         StateId source) {
    StateId* end = new_targets_.data();
    for (const StateId target : targets) {
      std::uint64_t& slot = slots_[hash_to_slot(target, slot_bits_)];
      const std::uint64_t offer = pack_pair(target, key);
      const bool is_new = select_value<std::uint64_t>(target == source, 0, offer - slot) > key;
      slot = select_value(is_new, offer, slot);
      *end = target;
      end += static_cast<std::size_t>(is_new);
    }
    return {new_targets_.data(), end};
  }

 private:
  static constexpr unsigned kMaxSlotBits = 16;

  unsigned slot_bits_;
  Buffer<std::uint64_t> slots_;
  std::array<StateId, kMaxSymbolCount> new_targets_{};
};

}  // namespace dfamin
