// A collective gather from an array that is distributed over the ranks.
#pragma once

#include <algorithm>
#include <array>
#include <ranges>
#include <span>

#include "base/hash.h"
#include "shard/shard.h"

namespace dfamin {

/// How many iterations ahead a loop prefetches a random memory access.
inline constexpr std::size_t kPrefetchDistance = 24;

/// For loops of independent random accesses: the second-level cache keeps more misses in flight than the
/// first. See journal/single-machine.md.
inline void prefetch_to_l2(const void* address) { __builtin_prefetch(address, /*rw=*/0, /*locality=*/1); }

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

/// The requests for a list of keys. Each key is requested once, so a hot key costs its owner one request per
/// rank. The requests ascend with their keys, which minimizes their encoded size and that of the replies.
class LookupPlan {
 public:
  /// `locate(key)` returns the StateLocation of a key.
  template <typename Locate>
  LookupPlan(Rank rank_count, std::span<const StateId> keys, Locate locate) : LookupPlan(rank_count, keys) {
    for (std::uint32_t request = 0; request < keys_.size(); ++request) {
      const StateLocation owner = locate(keys_[request]);
      local_indexes_[request] = owner.index;
      if (runs_.empty() || runs_.back().owner != owner.rank) runs_.push_back({owner.rank, request, request});
      ++runs_.back().end;
    }
  }

  /// The key of each request, ascending.
  std::span<const StateId> get_requested_keys() const { return keys_; }

  /// For each of the original keys, the index of its request.
  std::span<const std::uint32_t> get_request_indexes() const { return request_indexes_; }

  /// `values` has an element for each of the original keys. Returns their minimum for each request.
  Buffer<std::uint32_t> find_minimums(std::span<const std::uint32_t> values) const;

  /// Returns `make_message(local_index, request)` for each request, by owner.
  template <typename MakeMessage>
  auto make_messages(MakeMessage make_message) const {
    std::vector<std::size_t> counts(rank_count_);
    for (const Run run : runs_) counts[run.owner] += run.end - run.begin;
    Outbox<decltype(make_message(LocalIndex{}, 0))> outbox(counts.begin(), counts.end());
    for (std::size_t index = runs_.size(); index-- > 0;) {
      const Run run = runs_[index];
      auto* message = &outbox[run.owner][counts[run.owner] -= run.end - run.begin];
      for (std::uint32_t request = run.begin; request < run.end; ++request)
        *message++ = make_message(local_indexes_[request], request);
    }
    return outbox;
  }

  /// Each of `replies` starts with one element per request to that owner. Returns those by request.
  template <typename Reply>
  Buffer<Reply> merge_replies(const Outbox<Reply>& replies) const {
    Buffer<Reply> merged(keys_.size());
    std::vector<std::size_t> counts(rank_count_);
    for (const Run run : runs_) {
      std::copy_n(&replies[run.owner][counts[run.owner]], run.end - run.begin, &merged[run.begin]);
      counts[run.owner] += run.end - run.begin;
    }
    return merged;
  }

  /// Collective: two exchanges. Sets `results` to the owner's element of `values` for each original key.
  template <typename Value>
  void fetch_values(Communicator& communicator, std::span<const Value> values, Buffer<Value>& results) const {
    Outbox<StateId> indexes = make_messages([](StateId index, std::uint32_t) { return index; });
    indexes = exchange_records(communicator, indexes).messages;
    Outbox<Value> replies(rank_count_);
    for (Rank rank = 0; rank < rank_count_; ++rank)
      gather_values(values, std::exchange(indexes[rank], {}), std::identity{}, replies[rank]);
    const Buffer<Value> merged = merge_replies(exchange_records(communicator, replies).messages);
    gather_values<Value>(merged, request_indexes_, std::identity{}, results);
  }

 private:
  /// The requests [`begin`, `end`), which have one owner.
  struct Run {
    Rank owner;
    std::uint32_t begin;
    std::uint32_t end;
  };

  LookupPlan(Rank rank_count, std::span<const StateId> keys);

  Rank rank_count_;
  Buffer<std::uint32_t> request_indexes_;
  Buffer<StateId> keys_;
  Buffer<LocalIndex> local_indexes_;
  Buffer<Run> runs_;
};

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
  LookupPlan(communicator.get_rank_count(), keys, locate).fetch_values(communicator, values, results);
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
