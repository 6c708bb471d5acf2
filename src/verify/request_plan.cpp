#include "verify/request_plan.h"

#include <numeric>

namespace dfamin::verify {
namespace {

/// Sorts and deduplicates lists of local indexes with a two-level bitmap, which stays in cache.
class IndexDeduplicator {
 public:
  explicit IndexDeduplicator(LocalIndex max_index)
      : words_(max_index / 64 + 1, 0), used_words_(max_index / 64 / 64 + 1, 0), positions_(words_.size()) {}

  /// Returns the distinct `indexes` in ascending order, and replaces each of `indexes` by `first_position`
  /// plus its position in the result.
  Buffer<LocalIndex> deduplicate_indexes(std::span<std::uint32_t> indexes, std::uint32_t first_position) {
    for (const LocalIndex index : indexes) {
      words_[index / 64] |= get_bit(index);
      used_words_[index / 64 / 64] |= get_bit(index / 64);
    }
    Buffer<LocalIndex> distinct(indexes.size());
    std::uint32_t count = 0;
    for (std::uint32_t group = 0; group < used_words_.size(); ++group) {
      for (std::uint64_t used = std::exchange(used_words_[group], 0); used != 0; used &= used - 1) {
        const std::uint32_t word = group * 64 + std::countr_zero(used);
        positions_[word] = first_position + count;
        for (std::uint64_t bits = words_[word]; bits != 0; bits &= bits - 1)
          distinct[count++] = word * 64 + std::countr_zero(bits);
      }
    }
    distinct.resize(count);
    for (std::uint32_t& index : indexes)
      index = positions_[index / 64] + std::popcount(words_[index / 64] & (get_bit(index) - 1));
    for (const LocalIndex index : distinct) words_[index / 64] = 0;
    return distinct;
  }

 private:
  static std::uint64_t get_bit(std::uint32_t index) { return std::uint64_t{1} << (index % 64); }

  Buffer<std::uint64_t> words_;       ///< A bit per index. Zero between calls.
  Buffer<std::uint64_t> used_words_;  ///< A bit per element of `words_`. Zero between calls.
  Buffer<std::uint32_t> positions_;   ///< The position of the lowest index of each used word.
};

template <typename Locator>
RequestPlan plan_requests(const Shard& shard, const Locator& locator, std::span<const StateId> states) {
  // A stable counting sort. `reply_indexes` holds local indexes, then positions in `grouped`.
  RequestPlan plan{.reply_indexes = Buffer<std::uint32_t>(states.size())};
  static_assert(kMaxRankCount <= std::numeric_limits<std::uint16_t>::max());
  Buffer<std::uint16_t> ranks(states.size());
  Buffer<std::uint32_t> offsets(shard.rank_count + 2, 0);
  LocalIndex max_index = 0;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const StateLocation location = locator.locate_state(states[index]);
    ranks[index] = location.rank;
    plan.reply_indexes[index] = location.index;
    max_index = std::max(max_index, location.index);
  }
  for (const Rank rank : ranks) ++offsets[rank + 2];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  Buffer<std::uint32_t> grouped(states.size());
  for (std::size_t index = 0; index < states.size(); ++index) {
    const std::uint32_t position = offsets[ranks[index] + 1]++;
    grouped[position] = std::exchange(plan.reply_indexes[index], position);
  }
  const auto get_group = [&](Rank rank) {
    return std::span(grouped.data() + offsets[rank], grouped.data() + offsets[rank + 1]);
  };
  IndexDeduplicator deduplicator(max_index);
  std::uint32_t request_count = 0;
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    plan.requests.push_back(deduplicator.deduplicate_indexes(get_group(rank), request_count));
    request_count += plan.requests.back().size();
  }
  for (std::uint32_t& index : plan.reply_indexes) index = grouped[index];
  return plan;
}

}  // namespace

std::size_t RequestPlan::count_requests() const {
  std::size_t count = 0;
  for (const Buffer<LocalIndex>& indexes : requests) count += indexes.size();
  return count;
}

RequestPlan plan_input_requests(const Shard& shard, std::span<const StateId> input_states) {
  return plan_requests(shard, shard.placement, input_states);
}

RequestPlan plan_output_requests(const Shard& shard, const Numbering& numbering,
                                 std::span<const StateId> output_states) {
  return plan_requests(shard, numbering, output_states);
}

}  // namespace dfamin::verify
