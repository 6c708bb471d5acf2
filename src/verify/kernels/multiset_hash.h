// A universal hash of multisets of rows and of pairs. docs/numbering.md proves its error bound.
#pragma once

#include <array>

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The values of one polynomial at independent points, modulo the prime 2^61 - 1. The polynomial has one
/// linear factor per element.
struct MultisetHash {
  static constexpr std::size_t kPointCount = 3;

  /// Returns the hash of the union.
  MultisetHash operator+(const MultisetHash& other) const;
  bool operator==(const MultisetHash&) const = default;

  std::array<std::uint64_t, kPointCount> products{1, 1, 1};
};

using MultisetKey = Bytes;

/// Every bit comes from the operating system's random generator.
MultisetKey draw_multiset_key(std::uint32_t symbol_count);

class MultisetHasher {
 public:
  static std::size_t get_key_size(std::uint32_t symbol_count);

  explicit MultisetHasher(const MultisetKey& key);
  /// Collective. Rank 0 draws the key.
  MultisetHasher(Communicator& communicator, std::uint32_t symbol_count);

  /// Adds the element (state, label, targets) for each row of `table`, a result of expand_table.
  void add_rows(std::span<const StateId> states, std::span<const StateId> table, MultisetHash& hash) const;

  /// Adds the same element `count` times, for a `row` that is a label followed by the targets.
  void add_table_row(StateId state, const StateId* row, StateCount count, MultisetHash& hash) const;

  /// Adds the elements (`states[i]`, `values[i]`).
  void add_pairs(std::span<const StateId> states, std::span<const StateId> values, MultisetHash& hash) const;

 private:
  /// The targets of a row are reduced to this many 64-bit sums.
  static constexpr std::size_t kSumCount = 3;
  static constexpr std::size_t kMaxWordCount = kWordsPerId + 1 + 2 * kSumCount;

  /// An element's factor is `constant` plus the sum of its 32-bit words times the `coefficients`.
  struct Point {
    std::uint64_t constant;
    std::array<std::uint64_t, kMaxWordCount> coefficients;
  };

  template <std::size_t kWordCount>
  MultisetHash hash_element(const std::array<std::uint32_t, kWordCount>& words) const;
  MultisetHash hash_row(StateId state, Label label, const StateId* targets) const;

  std::array<Point, MultisetHash::kPointCount> points_;
  Buffer<std::uint32_t> symbol_coefficients_;  ///< For each sum, one per 32-bit word of the targets.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
