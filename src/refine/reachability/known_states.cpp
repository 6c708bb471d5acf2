#include "refine/reachability/known_states.h"

namespace dfamin {
namespace {

/// The states `first_state + i` for every bit i of `bits`.
struct StateGroup {
  StateId first_state;
  std::uint32_t bits;
};

}  // namespace

KnownStates::KnownStates(const Shard& shard, const RefineOptions& options)
    : shard_(shard),
      is_exact_(shard.shape.state_count <= options.max_bitmap_state_count ||
                shard.rank_count <= options.max_bitmap_rank_count),
      bitmap_(is_exact_ ? shard.shape.state_count : 0),
      recent_states_(is_exact_ ? 1 : shard.shape.state_count) {}

std::span<const StateId> KnownStates::select_unknown_states(std::span<const StateId> states,
                                                            StateId excluded_state) {
  StateId* end = new_states_.data();
  for (const StateId state : states) {
    *end = state;

    end +=
        static_cast<std::size_t>(!contains_state(state)) & static_cast<std::size_t>(state != excluded_state);
  }
  return {new_states_.data(), end};
}

std::span<const StateId> KnownStates::insert_states(std::span<const StateId> states) {
  // Neither pass has an unpredictable branch, and the first, which removes most states, writes no bits.
  StateId* end = new_states_.data();
  for (const StateId state : select_unknown_states(states, kNoState)) {
    *end = state;
    end += static_cast<std::size_t>(insert_state(state));
  }
  return {new_states_.data(), end};
}

void KnownStates::insert_visited_states(const Bitmap& is_visited) {
  // Chunks are aligned to their size, so a group lies within one word of either bitmap.
  const unsigned group_size = std::min(1U << shard_.chunk_bits, 32U);
  Buffer<StateGroup> groups;
  for (LocalIndex index{}; index < shard_.local_state_count; index = index.add_offset(group_size)) {
    const std::uint64_t word = is_visited.get_word(index / Bitmap::kWordBits) >> (index % Bitmap::kWordBits);
    const auto bits = static_cast<std::uint32_t>(word % (std::uint64_t{1} << group_size));
    if (bits != 0) groups.push_back({shard_.get_state(index), bits});
  }
  for (const auto [state, bits] : all_gather_records<StateGroup>(shard_.communicator, groups)) {
    bitmap_.get_word(state / Bitmap::kWordBits) |= std::uint64_t{bits} << (state % Bitmap::kWordBits);
  }
}

}  // namespace dfamin
