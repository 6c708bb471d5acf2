// A universal hash of multisets. docs/verification.md proves its error bound.
#pragma once

#include <array>

#include "shard/shard.h"
#include "verify/kernels/linear_hash.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The values of one polynomial at independent points, modulo the prime 2^61 - 1. The polynomial has one
/// linear factor per element.
struct MultisetHash {
  /// A point fails with a probability that is proportional to `size`.
  static constexpr std::size_t kPointCount = kIdWidth == IdWidth::k64 ? 4 : 3;

  /// Returns the hash of the union.
  MultisetHash operator+(const MultisetHash& other) const;
  MultisetHash& operator+=(const MultisetHash& other) { return *this = *this + other; }
  /// Returns the hash of the union of `count` copies.
  MultisetHash operator*(std::uint64_t count) const;
  bool operator==(const MultisetHash&) const = default;

  std::array<std::uint64_t, kPointCount> products = [] {
    std::array<std::uint64_t, kPointCount> ones;
    ones.fill(1);
    return ones;
  }();
  std::uint64_t size = 0;  ///< Saturates.
};

/// The key of a MultisetHasher and of its LinearHasher.
using MultisetKey = Bytes;

/// Every bit comes from the operating system's random generator.
MultisetKey draw_multiset_key(std::uint32_t symbol_count);

class MultisetHasher {
 public:
  static std::size_t get_key_size(std::uint32_t symbol_count);

  MultisetHasher(ByteReader key, std::uint32_t symbol_count);
  /// Collective. Rank 0 draws the key.
  MultisetHasher(Communicator& communicator, std::uint32_t symbol_count);

  const LinearHasher& get_linear_hasher() const { return linear_hasher_; }

  /// Returns the hash of the multiset of one element.
  MultisetHash hash_element(StateId state, std::uint32_t round, const LinearHash& content) const;

  /// Adds the element (state, label, targets) for each row of `table`, which has a label and then the
  /// targets.
  void add_rows(std::span<const StateId> states, std::span<const StateId> table, MultisetHash& hash) const;

  /// Adds the elements (`states[i]`, `values[i]`).
  void add_pairs(std::span<const StateId> states, std::span<const StateId> values, MultisetHash& hash) const;

 private:
  static constexpr std::size_t kMaxWordCount = kWordsPerId + 1 + 2 * LinearHash::kSumCount;

  /// An element's factor is `constant` plus the sum of its 32-bit words times the `coefficients`.
  struct Point {
    std::uint64_t constant;
    std::array<std::uint64_t, kMaxWordCount> coefficients;
  };

  template <std::size_t kWordCount>
  MultisetHash hash_words(const std::array<std::uint32_t, kWordCount>& words) const;

  std::array<Point, MultisetHash::kPointCount> points_;
  LinearHasher linear_hasher_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
