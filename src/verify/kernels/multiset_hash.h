// A universal hash of multisets. docs/design/verification.md proves its error bound.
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
  bool operator==(const MultisetHash&) const = default;

  std::array<std::uint64_t, kPointCount> products = [] {
    std::array<std::uint64_t, kPointCount> ones;
    ones.fill(1);
    return ones;
  }();
  std::uint64_t size = 0;  ///< Saturates.
};

/// `count` copies of one element of a multiset.
struct MultisetElement {
  StateId state;
  std::uint32_t round;
  LinearHash content;
  StateCount count = 1;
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

  MultisetHash hash_elements(std::span<const MultisetElement> elements) const;

  /// Adds the elements (`states[i]`, `contents[i]`).
  void add_rows(std::span<const StateId> states, std::span<const LinearHash> contents,
                MultisetHash& hash) const;

  /// Adds the elements (`states[i]`, `values[i]`).
  void add_pairs(std::span<const StateId> states, std::span<const StateId> values, MultisetHash& hash) const;

 private:
  static constexpr std::size_t kWordCount = 2 + LinearHash::kSumCount;

  /// An element's factor is `constant` plus the sum of its words times the `coefficients`. All are reduced.
  struct Point {
    std::uint64_t constant;
    std::array<std::uint64_t, kWordCount> coefficients;
  };

  /// Ignores the count.
  MultisetHash hash_single_copy(const MultisetElement& element) const;

  std::array<Point, MultisetHash::kPointCount> points_;
  LinearHasher linear_hasher_;
};

/// Hashes elements in groups that fit the first-level cache.
class MultisetBuilder {
 public:
  explicit MultisetBuilder(const MultisetHasher& hasher) : hasher_(hasher) {}

  void add_element(const MultisetElement& element) {
    pending_[pending_count_++] = element;
    if (pending_count_ == pending_.size()) hash_ = take_hash();
  }

  /// Returns the hash of the elements since the last call.
  MultisetHash take_hash() {
    return std::exchange(hash_, {}) +
           hasher_.hash_elements({pending_.data(), std::exchange(pending_count_, 0)});
  }

 private:
  const MultisetHasher& hasher_;
  MultisetHash hash_;
  std::array<MultisetElement, 128> pending_;
  std::size_t pending_count_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
