// Sorting of integer keys.
#pragma once

#include <concepts>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/typed_index.h"

namespace dfamin {

/// Requires fewer than 2^32 `keys`.
void sort_keys(std::span<std::uint32_t> keys);
void sort_keys(std::span<std::uint64_t> keys);

/// Moves the distinct keys to the front, in ascending order, and returns their number.
std::size_t sort_distinct_keys(std::span<std::uint32_t> keys);

template <typename Tag>
void sort_keys(std::span<TypedIndex<Tag>> keys) {
  sort_keys(get_integers(keys));
}

/// Sorts `keys` and removes repetitions.
template <typename Key>
void sort_distinct_keys(Buffer<Key>& keys) {
  keys.resize(sort_distinct_keys(get_integers(std::span(keys))));
}

/// `condition ? if_true : if_false` in a form that the compiler does not turn into a branch.
template <std::unsigned_integral Value>
constexpr Value select_value(bool condition, Value if_true, Value if_false) {
  return if_false ^ ((if_true ^ if_false) & -static_cast<std::uint64_t>(condition));
}

/// A pair that sorts by `high`, then `low`.
constexpr std::uint64_t pack_pair(std::uint32_t high, std::uint32_t low) {
  return std::uint64_t{high} << 32 | low;
}
constexpr std::uint32_t get_high(std::uint64_t pair) { return static_cast<std::uint32_t>(pair >> 32); }
constexpr std::uint32_t get_low(std::uint64_t pair) { return static_cast<std::uint32_t>(pair); }

}  // namespace dfamin
