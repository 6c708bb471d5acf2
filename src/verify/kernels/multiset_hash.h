// A universal hash of multisets of rows and of pairs. docs/numbering.md proves its error bound.
#pragma once

#include <array>

#include "shard/shard.h"

namespace dfamin::verify {

/// The values of one polynomial at independent points, modulo the prime 2^61 - 1. The polynomial has one
/// linear factor per element.
struct MultisetHash {
  static constexpr std::size_t kPointCount = 3;

  /// Returns the hash of the union.
  MultisetHash operator+(const MultisetHash& other) const;
  bool operator==(const MultisetHash&) const = default;

  std::array<std::uint64_t, kPointCount> products{1, 1, 1};
};

class MultisetHasher {
 public:
  /// Collective. Rank 0 draws every coefficient from the system's random generator.
  MultisetHasher(Communicator& communicator, std::uint32_t symbol_count);

  /// Adds the element (state, label, targets) for each row of `table`, a result of expand_table.
  void add_rows(std::span<const StateId> states, std::span<const std::uint32_t> table,
                MultisetHash& hash) const;

  /// Adds the elements (`states[i]`, `values[i]`).
  void add_pairs(std::span<const StateId> states, std::span<const StateId> values, MultisetHash& hash) const;

 private:
  /// The targets of a row are reduced to this many 64-bit sums.
  static constexpr std::size_t kSumCount = 3;
  static constexpr std::size_t kMaxWordCount = 2 + 2 * kSumCount;

  /// An element's factor is `constant` plus the sum of its 32-bit words times the `coefficients`.
  struct Point {
    std::uint64_t constant;
    std::array<std::uint64_t, kMaxWordCount> coefficients;
  };

  template <std::size_t kWordCount>
  void add_element(const std::array<std::uint32_t, kWordCount>& words, MultisetHash& hash) const;

  Buffer<Point> points_;
  Buffer<std::uint32_t> symbol_coefficients_;  ///< For each sum, one per symbol.
};

}  // namespace dfamin::verify
