// Random reads of local memory, with overlapping cache misses.
#pragma once

#include <array>
#include <span>

#include "base/buffer.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// How many iterations ahead a loop prefetches a random memory access.
inline constexpr std::size_t kPrefetchDistance = 24;

/// For loops of independent random accesses: the second-level cache keeps more misses in flight than the
/// first. See journal/single-machine.md.
inline void prefetch_to_l2(const void* address) { __builtin_prefetch(address, /*rw=*/0, /*locality=*/1); }

/// Sets `results[i]` to `*get_address(key_range[i])`. The keys may be `results` itself.
template <typename Value, typename GetAddress>
void gather_addresses(const std::ranges::contiguous_range auto& key_range, GetAddress get_address,
                      Buffer<Value>& results) {
  const std::span keys(key_range);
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
void gather_values(std::span<const Value> values, const std::ranges::contiguous_range auto& keys,
                   GetIndex get_index, Buffer<Value>& results) {
  const auto get_address = [=](auto key) { return &values[get_index(key)]; };
  gather_addresses(keys, get_address, results);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
