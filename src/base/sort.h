// Sorting of integer keys.
#pragma once

#include <algorithm>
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

void sort_keys(std::span<Uint128> keys);

template <typename Tag, typename Storage>
void sort_keys(std::span<TypedIndex<Tag, Storage>> keys) {
  sort_keys(get_integers(keys));
}

/// Sorts `keys` and removes repetitions.
template <typename Key>
void sort_distinct_keys(Buffer<Key>& keys) {
  const std::span integers = get_integers(std::span(keys));
  sort_keys(integers);
  keys.resize(std::unique(integers.begin(), integers.end()) - integers.begin());
}

/// A pair that sorts by `High`, then `Low`, in one integer of 64 or 128 bits. Each is an unsigned integer or
/// a TypedIndex.
template <typename High, typename Low>
class SortKey {
 public:
  using Word =
      std::conditional_t<sizeof(High) + sizeof(Low) <= sizeof(std::uint64_t), std::uint64_t, Uint128>;

  SortKey() = default;
  constexpr SortKey(High high, Low low)
      : word_(Word{IntegerOfSize<High>{high}} << kLowBits | IntegerOfSize<Low>{low}) {}

  constexpr High get_high() const { return High(static_cast<IntegerOfSize<High>>(word_ >> kLowBits)); }
  constexpr Low get_low() const { return Low(static_cast<IntegerOfSize<Low>>(word_)); }
  constexpr Word get_word() const { return word_; }
  auto operator<=>(const SortKey&) const = default;  // NOLINT(modernize-use-nullptr): false positive.

 private:
  static constexpr unsigned kLowBits = sizeof(Word) * 8 / 2;

  Word word_;
};

template <typename High, typename Low>
void sort_keys(std::span<SortKey<High, Low>> keys) {
  sort_keys(std::span(reinterpret_cast<typename SortKey<High, Low>::Word*>(keys.data()), keys.size()));
}
template <typename High, typename Low>
void sort_keys(Buffer<SortKey<High, Low>>& keys) {
  sort_keys(std::span(keys));
}

/// `condition ? if_true : if_false` in a form that the compiler does not turn into a branch.
template <std::unsigned_integral Value>
constexpr Value select_value(bool condition, Value if_true, std::type_identity_t<Value> if_false) {
  using Mask = std::common_type_t<Value, std::uint64_t>;
  return static_cast<Value>(if_false ^ ((if_true ^ if_false) & -static_cast<Mask>(condition)));
}

/// Two 32-bit words as one value that sorts by `high`, then `low`. SortKey holds IDs.
constexpr std::uint64_t pack_pair(std::uint32_t high, std::uint32_t low) {
  return std::uint64_t{high} << 32 | low;
}
constexpr std::uint32_t get_high(std::uint64_t pair) { return static_cast<std::uint32_t>(pair >> 32); }
constexpr std::uint32_t get_low(std::uint64_t pair) { return static_cast<std::uint32_t>(pair); }

}  // namespace dfamin
