// A collective gather from an array that is distributed over the ranks.
#pragma once

#include <algorithm>
#include <bit>
#include <span>

#include "base/hash.h"
#include "shard/shard.h"

namespace dfamin {

/// How many iterations ahead a loop prefetches a random memory access.
inline constexpr std::size_t kPrefetchDistance = 24;

/// The requests for a list of keys. A direct-mapped cache removes most repetitions, so that a hot key costs
/// its owner about one request per rank.
struct LookupPlan {
  /// `locate(key)` returns the StateLocation of a key.
  template <typename Locate>
  LookupPlan(Rank rank_count, std::span<const StateId> keys, Locate locate)
      : requests(rank_count), reply_locations(keys.size()) {
    struct CacheEntry {
      StateId key;
      StateLocation reply;
    };
    const unsigned cache_bits = std::clamp<unsigned>(std::bit_width(keys.size()), 1, 16);
    Buffer<CacheEntry> cache(std::size_t{1} << cache_bits, CacheEntry{kNoState, {}});
    for (std::size_t index = 0; index < keys.size(); ++index) {
      CacheEntry& entry = cache[hash_to_slot(keys[index], cache_bits)];
      if (entry.key != keys[index]) {
        const StateLocation owner = locate(keys[index]);
        entry = {keys[index], {owner.rank, static_cast<LocalIndex>(requests[owner.rank].size())}};
        requests[owner.rank].push_back(owner.index);
      }
      reply_locations[index] = entry.reply;
    }
  }

  Outbox<LocalIndex> requests;
  Buffer<StateLocation> reply_locations;  ///< For each key, its owner and its index in the request.
};

/// Sets `results[i]` to `values[get_index(keys[i])]`.
template <typename Value, typename GetIndex>
void gather_values(std::span<const Value> values, std::span<const StateId> keys, GetIndex get_index,
                   Buffer<Value>& results) {
  results.resize(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) results[index] = values[get_index(keys[index])];
}

/// Returns, for each of `keys`, the element `locate(key).index` of `values` on the rank `locate(key).rank`.
/// Collective: two exchanges. No key is kNoState.
template <Serializable Value, typename Locate>
Buffer<Value> look_up_values(Communicator& communicator, std::span<const Value> values,
                             std::span<const StateId> keys, Locate locate) {
  const Rank rank_count = communicator.get_rank_count();
  Buffer<Value> results(keys.size());
  if (rank_count == 1) {
    const auto get_index = [&](StateId key) { return locate(key).index; };
    gather_values(values, keys, get_index, results);
    return results;
  }
  LookupPlan plan(rank_count, keys, locate);
  const Delivery<LocalIndex> requests = exchange_records(communicator, plan.requests);
  Outbox<Value> outbox(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) {
    gather_values(values, requests.messages[rank], std::identity{}, outbox[rank]);
  }
  const Delivery<Value> replies = exchange_records(communicator, outbox);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const StateLocation reply = plan.reply_locations[index];
    results[index] = replies.messages[reply.rank][reply.index];
  }
  return results;
}

/// Looks up `states` in an array that each rank indexes by LocalIndex.
template <Serializable Value>
Buffer<Value> look_up_states(const Shard& shard, std::span<const Value> values,
                             std::span<const StateId> states) {
  return look_up_values(shard.communicator, values, states,
                        [&](StateId state) { return shard.placement.locate_state(state); });
}

}  // namespace dfamin
