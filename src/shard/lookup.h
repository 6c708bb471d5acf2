// A collective gather from an array that is distributed over the ranks.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <span>

#include "base/hash.h"
#include "shard/shard.h"

namespace dfamin {

/// How many iterations ahead a loop prefetches a random memory access.
inline constexpr std::size_t kPrefetchDistance = 24;

/// For loops of independent random accesses: the second-level cache keeps more misses in flight than the
/// first. See journal/single-machine.md.
inline void prefetch_to_l2(const void* address) { __builtin_prefetch(address, /*rw=*/0, /*locality=*/1); }

/// The requests for a list of keys. A direct-mapped cache removes most repetitions, so that a hot key costs
/// its owner about one request per rank.
struct LookupPlan {
  /// `locate(key)` returns the StateLocation of a key.
  template <typename Locate>
  LookupPlan(Rank rank_count, std::span<const StateId> keys, Locate locate)
      : requests(rank_count), request_indexes(keys.size()) {
    const unsigned cache_bits = std::clamp<unsigned>(std::bit_width(keys.size()), 1, 16);
    Buffer<StateId> cached_keys(std::size_t{1} << cache_bits, kNoState);
    Buffer<std::uint32_t> cached_indexes(cached_keys.size(), 0);
    Buffer<StateId> requested_keys(keys.size());
    std::uint32_t request_count = 0;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      // Hits are unpredictable, so products replace the branch.
      const std::uint32_t slot = hash_to_slot(keys[index], cache_bits);
      const auto is_new =
          static_cast<std::uint32_t>(std::exchange(cached_keys[slot], keys[index]) != keys[index]);
      request_indexes[index] = cached_indexes[slot] += (request_count - cached_indexes[slot]) * is_new;
      requested_keys[request_count] = keys[index];
      request_count += is_new;
    }
    reply_locations.resize(request_count);
    for (std::uint32_t request = 0; request < request_count; ++request) {
      const StateLocation owner = locate(requested_keys[request]);
      reply_locations[request] = {owner.rank, static_cast<LocalIndex>(requests[owner.rank].size())};
      requests[owner.rank].push_back(owner.index);
    }
  }

  Outbox<LocalIndex> requests;
  Buffer<StateLocation> reply_locations;  ///< For each request, its owner and its index in the message.
  Buffer<std::uint32_t> request_indexes;  ///< For each key, its index in `reply_locations`.
};

/// Sets `results[i]` to `*get_address(keys[i])`. `keys` may be `results` itself.
template <typename Value, typename GetAddress>
void gather_addresses(std::span<const StateId> keys, GetAddress get_address, Buffer<Value>& results) {
  results.resize(keys.size());
  // The addresses of a group are computed together, because each store of a result may alias their inputs.
  constexpr std::size_t kGroupSize = 16;
  constexpr std::size_t kDistance = 8 * kGroupSize;
  std::array<const Value*, kDistance> addresses;
  Value* output = results.data();
  const std::size_t grouped_count = keys.size() / kGroupSize * kGroupSize;
  for (std::size_t first = 0; first < grouped_count + kDistance; first += kGroupSize) {
    const Value** group = &addresses[first % kDistance];
    if (first >= kDistance) {
      for (std::size_t index = 0; index < kGroupSize; ++index)
        output[first - kDistance + index] = *group[index];
    }
    if (first >= grouped_count) continue;
    for (std::size_t index = 0; index < kGroupSize; ++index)
      prefetch_to_l2(group[index] = get_address(keys[first + index]));
  }
  for (std::size_t index = grouped_count; index < keys.size(); ++index)
    output[index] = *get_address(keys[index]);
}

/// Sets `results[i]` to `values[get_index(keys[i])]`.
template <typename Value, typename GetIndex>
void gather_values(std::span<const Value> values, std::span<const StateId> keys, GetIndex get_index,
                   Buffer<Value>& results) {
  const auto get_address = [=](StateId key) { return &values[get_index(key)]; };
  gather_addresses(keys, get_address, results);
}

/// The lookup of look_up_values within Communicator::visit_shared_memory.
template <typename Value, typename Locate>
void gather_shared_values(std::span<const ByteSpan> memory, std::span<const StateId> keys, Locate locate,
                          Buffer<Value>& results) {
  const auto get_address = [=](StateId key) {
    const StateLocation owner = locate(key);
    return reinterpret_cast<const Value*>(&memory[owner.rank][owner.index * sizeof(Value)]);
  };
  gather_addresses(keys, get_address, results);
}

/// Returns, for each of `keys`, the element `locate(key).index` of `values` on the rank `locate(key).rank`.
/// Collective: two exchanges, or direct reads if the ranks share memory. No key is kNoState.
template <Serializable Value, typename Locate>
Buffer<Value> look_up_values(Communicator& communicator, std::span<const Value> values,
                             std::span<const StateId> keys, Locate locate) {
  Buffer<Value> results;
  if (communicator.has_shared_memory()) {
    communicator.visit_shared_memory(std::as_bytes(values), [&](std::span<const ByteSpan> memory) {
      gather_shared_values(memory, keys, locate, results);
    });
    return results;
  }

  const Rank rank_count = communicator.get_rank_count();
  LookupPlan plan(rank_count, keys, locate);
  const Delivery<LocalIndex> requests = exchange_records(communicator, plan.requests);
  Outbox<Value> outbox(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) {
    gather_values(values, get_integers(std::span(requests.messages[rank])), std::identity{}, outbox[rank]);
  }
  const Delivery<Value> replies = exchange_records(communicator, outbox);
  Buffer<Value> requested_values(plan.reply_locations.size());
  std::ranges::transform(std::exchange(plan.reply_locations, {}), requested_values.begin(),
                         [&](StateLocation reply) { return replies.messages[reply.rank][reply.index]; });
  gather_values<Value>(requested_values, plan.request_indexes, std::identity{}, results);
  return results;
}

/// Looks up `states` in an array that each rank indexes by LocalIndex.
template <Serializable Value>
Buffer<Value> look_up_states(const Shard& shard, std::span<const Value> values,
                             std::span<const StateId> states) {
  // With one rank, a state is its own local index.
  if (shard.rank_count == 1) {
    Buffer<Value> results;
    gather_values(values, states, std::identity{}, results);
    return results;
  }
  return look_up_values(shard.communicator, values, states,
                        [&](StateId state) { return shard.placement.locate_state(state); });
}

}  // namespace dfamin
