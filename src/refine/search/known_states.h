#pragma once

#include "refine/bitmap.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The states, of any rank, to which this rank need not make an offer. Unlike an OfferCache it is exact,
/// which spares a graph without hot targets most of its offers (journal/reachability.md).
class KnownStates {
 public:
  explicit KnownStates(StateCount state_count) : bitmap_(state_count) {}

  /// Inserts `states`, and returns the new ones until the next call.
  std::span<const StateId> insert_states(std::span<const StateId> states) {
    // Neither pass has an unpredictable branch, and the first, which removes most states, writes no bits.
    for (const bool writes_bits : {false, true}) {
      StateId* end = new_states_.data();
      for (const StateId state : states) {
        *end = state;
        end += static_cast<std::size_t>(!bitmap_.test_bit(state));
        if (writes_bits) bitmap_.set_bit(state);
      }
      states = {new_states_.data(), end};
    }
    return states;
  }

  /// Collective. Inserts the states that are set, by LocalIndex, in the `is_visited` of any rank.
  void insert_visited_states(const Shard& shard, const Bitmap& is_visited) {
    // Chunks are aligned to their size, so a group lies within one word of either bitmap.
    const unsigned group_size = std::min(1U << shard.chunk_bits, 32U);
    using StateGroup = std::array<StateId, 2>;  // The first state, and a bit for each state.
    Buffer<StateGroup> groups;
    for (LocalIndex index{}; index < shard.local_state_count; index = index.add_offset(group_size)) {
      const std::uint64_t word =
          is_visited.get_word(index / Bitmap::kWordBits) >> (index % Bitmap::kWordBits);
      const auto bits = get_low_bits(word % (std::uint64_t{1} << group_size));
      if (bits != 0) groups.push_back({shard.get_state(index), bits});
    }
    for (const auto [state, bits] : all_gather_records<StateGroup>(shard.communicator, groups))
      bitmap_.get_word(state / Bitmap::kWordBits) |= std::uint64_t{bits} << (state % Bitmap::kWordBits);
  }

 private:
  Bitmap bitmap_;
  std::array<StateId, kMaxSymbolCount> new_states_{};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
