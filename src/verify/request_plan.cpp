#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

constexpr std::uint32_t kWordBits = 64;

/// Returns the distinct values of `get_value(i)` in ascending order, and sets `indexes[i]` to the index of
/// its value in the result. The values are below `word_count * kWordBits`.
template <typename GetValue>
Buffer<std::uint32_t> list_distinct_values(std::size_t word_count, GetValue get_value,
                                           std::span<std::uint32_t> indexes) {
  struct Word {
    std::uint64_t bits;
    std::uint32_t first_index;
  };
  Buffer<Word> bitmap(word_count, {});
  const auto get_bit = [](std::uint32_t value) { return std::uint64_t{1} << value % kWordBits; };
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    const std::uint32_t value = get_value(index);
    bitmap[value / kWordBits].bits |= get_bit(value);
  }

  std::uint32_t count = 0;
  for (Word& word : bitmap) word.first_index = std::exchange(count, count + std::popcount(word.bits));
  Buffer<std::uint32_t> values(count);
  std::uint32_t* end = values.data();
  for (std::size_t word = 0; word < word_count; ++word) {
    for (std::uint64_t bits = bitmap[word].bits; bits != 0; bits &= bits - 1)
      *end++ = word * kWordBits + std::countr_zero(bits);
  }
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    const std::uint32_t value = get_value(index);
    const Word word = bitmap[value / kWordBits];
    indexes[index] = word.first_index + std::popcount(word.bits & (get_bit(value) - 1));
  }
  return values;
}

/// A bitmap of all states would be too large, so it has only the *groups* of kWordBits consecutive states
/// that occur in `states`. journal/verification.md compares this with a sort by owner.
RequestPlan list_distinct_states(std::span<const StateId> states, StateId state_count) {
  if (states.empty()) return {};
  Buffer<std::uint32_t> indexes(states.size());
  const Buffer<std::uint32_t> groups = list_distinct_values(
      state_count / kWordBits / kWordBits + 1, [=](std::size_t index) { return states[index] / kWordBits; },
      indexes);
  const auto get_bit_number = [states, group_indexes = indexes.data()](std::size_t index) {
    return group_indexes[index] * kWordBits + states[index] % kWordBits;
  };
  Buffer<StateId> distinct_states = list_distinct_values(groups.size(), get_bit_number, indexes);
  for (StateId& state : distinct_states) state = groups[state / kWordBits] * kWordBits + state % kWordBits;
  return {std::move(distinct_states), std::move(indexes)};
}

/// All states from `state` to `find_last_state(state)` have one owner and consecutive local indexes.
template <typename Locator, typename FindLastState>
RequestPlan plan_requests(Rank rank_count, const Locator& locator, FindLastState find_last_state,
                          std::span<const StateId> states) {
  RequestPlan plan = list_distinct_states(states, locator.get_shape().state_count);
  plan.runs.resize(rank_count);
  for (std::uint32_t begin = 0, end = 0; begin < plan.states.size(); begin = end) {
    const StateId first_state = plan.states[begin];
    const StateId last_state = find_last_state(first_state);
    while (end < plan.states.size() && plan.states[end] <= last_state) ++end;
    const StateLocation owner = locator.locate_state(first_state);
    plan.runs[owner.rank].push_back({begin, end, first_state - owner.index});
  }
  return plan;
}

}  // namespace

Buffer<std::uint32_t> RequestPlan::find_minimums(std::span<const std::uint32_t> values) const {
  Buffer<std::uint32_t> minimums(states.size(), std::numeric_limits<std::uint32_t>::max());
  for (std::size_t index = 0; index < values.size(); ++index) {
    std::uint32_t& minimum = minimums[reply_indexes[index]];
    minimum = std::min(minimum, values[index]);
  }
  return minimums;
}

RequestPlan plan_input_requests(const Shard& shard, std::span<const StateId> input_states) {
  const auto find_last_state = [&](StateId state) { return state | ((StateId{1} << shard.chunk_bits) - 1); };
  return plan_requests(shard.rank_count, shard.placement, find_last_state, input_states);
}

RequestPlan plan_output_requests(const Shard& shard, const Numbering& numbering,
                                 std::span<const StateId> output_states) {
  return plan_requests(shard.rank_count, numbering,
                       std::bind_front(&Numbering::find_last_state_of_run, &numbering), output_states);
}

}  // namespace dfamin::verify
