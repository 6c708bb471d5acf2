#include "verify/request_plan.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

namespace dfamin::verify {
namespace {

constexpr unsigned kMaxCacheBits = 15;

/// A list of states, in the form `states[indexes[i]]`.
struct IndexedStates {
  Buffer<StateId> states;
  Buffer<std::uint32_t> indexes;
};

/// Removes the repetitions that a direct-mapped cache finds. Hits are unpredictable, so it has no branch.
IndexedStates remove_recent_duplicates(std::span<const StateId> states) {
  const unsigned cache_bits = std::clamp<unsigned>(std::bit_width(states.size()), 1, kMaxCacheBits);
  // An entry has a state in its lower half, and the state's index in the upper.
  Buffer<std::uint64_t> cache(std::size_t{1} << cache_bits, kNoState);
  IndexedStates result{Buffer<StateId>(states.size()), Buffer<std::uint32_t>(states.size())};
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const StateId state = states[index];
    std::uint64_t& entry = cache[hash_to_slot(state, cache_bits)];
    const std::uint64_t is_miss = static_cast<StateId>(entry) != state;
    entry ^= (entry ^ (count << 32 | state)) & -is_miss;
    result.indexes[index] = entry >> 32;
    result.states[count] = state;
    count += is_miss;
  }
  result.states.resize(count);
  return result;
}

void sort_and_deduplicate(IndexedStates& list) {
  Buffer<std::uint64_t> entries(list.states.size());
  for (std::size_t index = 0; index < entries.size(); ++index)
    entries[index] = std::uint64_t{list.states[index]} << 32 | index;
  hwy::Sorter()(entries.data(), entries.size(), hwy::SortAscending());
  Buffer<std::uint32_t> new_indexes(entries.size());
  list.states.clear();
  for (const std::uint64_t entry : entries) {
    if (list.states.empty() || list.states.back() != entry >> 32) list.states.push_back(entry >> 32);
    new_indexes[static_cast<std::uint32_t>(entry)] = list.states.size() - 1;
  }
  for (std::uint32_t& index : list.indexes) index = new_indexes[index];
}

template <typename Locator>
RequestPlan plan_requests(const Shard& shard, const Locator& locator, std::span<const StateId> states) {
  IndexedStates list = remove_recent_duplicates(states);
  if (shard.store.is_remote()) sort_and_deduplicate(list);

  // A stable counting sort by rank.
  const std::size_t count = list.states.size();
  Buffer<StateLocation> locations(count);
  Buffer<std::uint32_t> offsets(shard.rank_count + 2, 0);
  for (std::size_t index = 0; index < count; ++index)
    locations[index] = locator.locate_state(list.states[index]);
  for (const StateLocation location : locations) ++offsets[location.rank + 2];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  RequestPlan plan{{}, Buffer<StateId>(count), std::move(list.indexes)};
  Buffer<LocalIndex> requests(count);
  Buffer<std::uint32_t> new_indexes = std::move(list.states);
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint32_t new_index = offsets[locations[index].rank + 1]++;
    requests[new_index] = locations[index].index;
    plan.requested_states[new_index] = std::exchange(new_indexes[index], new_index);
  }
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    plan.requests.emplace_back(
        std::span<const LocalIndex>(requests.data() + offsets[rank], requests.data() + offsets[rank + 1]));
  }
  for (std::uint32_t& index : plan.reply_indexes) index = new_indexes[index];
  return plan;
}

}  // namespace

RequestPlan plan_input_requests(const Shard& shard, std::span<const StateId> input_states) {
  return plan_requests(shard, shard.placement, input_states);
}

RequestPlan plan_output_requests(const Shard& shard, const Numbering& numbering,
                                 std::span<const StateId> output_states) {
  return plan_requests(shard, numbering, output_states);
}

}  // namespace dfamin::verify
