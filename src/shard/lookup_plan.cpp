#include "shard/lookup_plan.h"

#include <bit>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kWordShift = 6;
constexpr std::uint32_t kBitMask = (1U << kWordShift) - 1;

Buffer<StateId> list_distinct_words(std::span<const StateId> keys, StateId max_key, unsigned shift,
                                    std::span<std::uint32_t> indexes);

/// Returns the distinct values of `keys[i] >> shift` in ascending order, and sets `indexes[i]` to the index
/// of its value in the result.
///
/// The values are marked in a bitmap. If a bitmap up to `max_key` would be larger than `keys`, it has only
/// the words that are not zero, which a recursive call lists. journal/verification.md compares this with
/// sorting.
Buffer<StateId> list_distinct_keys(std::span<const StateId> keys, StateId max_key, unsigned shift,
                                   std::span<std::uint32_t> indexes) {
  const std::size_t max_word = max_key >> shift >> kWordShift;
  const bool is_sparse = max_word > keys.size();
  Buffer<StateId> words;
  if (is_sparse) words = list_distinct_words(keys, max_key, shift + kWordShift, indexes);
  const auto get_word = [=](std::size_t index) {
    return is_sparse ? indexes[index] : keys[index] >> shift >> kWordShift;
  };
  const auto get_bit = [=](std::size_t index) {
    return std::uint64_t{1} << (keys[index] >> shift & kBitMask);
  };

  struct Word {
    std::uint64_t bits;
    std::uint32_t first_index;
  };
  Buffer<Word> bitmap(is_sparse ? words.size() : max_word + 1, {});
  for (std::size_t index = 0; index < keys.size(); ++index) bitmap[get_word(index)].bits |= get_bit(index);
  std::uint32_t count = 0;
  for (Word& word : bitmap) word.first_index = std::exchange(count, count + std::popcount(word.bits));
  Buffer<StateId> values(count);
  StateId* end = values.data();
  for (std::uint32_t word = 0; word < bitmap.size(); ++word) {
    for (std::uint64_t bits = bitmap[word].bits; bits != 0; bits &= bits - 1)
      *end++ = (is_sparse ? words[word] : word) << kWordShift | std::countr_zero(bits);
  }
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Word word = bitmap[get_word(index)];
    indexes[index] = word.first_index + std::popcount(word.bits & (get_bit(index) - 1));
  }
  return values;
}

/// Like list_distinct_keys. If most values repeat the one before, it passes only the first of each run on.
Buffer<StateId> list_distinct_words(std::span<const StateId> keys, StateId max_key, unsigned shift,
                                    std::span<std::uint32_t> indexes) {
  constexpr std::size_t kMinMeanRunSize = 3;
  const auto starts_run = [=](std::size_t index) -> std::uint32_t {
    return (keys[index] ^ keys[index - 1]) >> shift != 0 ? 1 : 0;
  };
  std::size_t run_count = 1;
  for (std::size_t index = 1; index < keys.size(); ++index) run_count += starts_run(index);
  if (run_count * kMinMeanRunSize > keys.size()) return list_distinct_keys(keys, max_key, shift, indexes);
  Buffer<StateId> run_keys(run_count, keys[0]);
  std::uint32_t run = indexes[0] = 0;
  for (std::size_t index = 1; index < keys.size(); ++index)
    run_keys[indexes[index] = run += starts_run(index)] = keys[index];
  Buffer<std::uint32_t> run_indexes(run_count);
  Buffer<StateId> values = list_distinct_keys(run_keys, max_key, shift, run_indexes);
  for (std::uint32_t& index : indexes) index = run_indexes[index];
  return values;
}

StateId find_maximum(std::span<const StateId> keys) {
  StateId maximum = 0;
  for (const StateId key : keys) maximum = std::max(maximum, key);
  return maximum;
}

}  // namespace

LookupPlan::LookupPlan(Rank rank_count, std::span<const StateId> keys)
    : rank_count_(rank_count),
      request_indexes_(keys.size()),
      keys_(list_distinct_keys(keys, find_maximum(keys), /*shift=*/0, request_indexes_)),
      local_indexes_(keys_.size()) {}

Buffer<StateId> LookupPlan::find_minimums(std::span<const StateId> values) const {
  Buffer<StateId> minimums(keys_.size(), kNoState);
  for (std::size_t index = 0; index < values.size(); ++index) {
    StateId& minimum = minimums[request_indexes_[index]];
    minimum = std::min(minimum, values[index]);
  }
  return minimums;
}

Outbox<LookupPlan::Bound> LookupPlan::lower_values(Communicator& communicator,
                                                   std::span<const StateId> bounds,
                                                   std::span<StateId> values) const {
  Outbox<Bound> messages =
      make_messages([minimums = find_minimums(bounds)](LocalIndex index, std::uint32_t request) {
        return Bound{index, minimums[request]};
      });
  messages = exchange_records(communicator, messages).messages;
  for (const Buffer<Bound>& message : messages) {
    for (const auto [index, bound] : message) values[index] = std::min<StateId>(values[index], bound);
  }
  return messages;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
