// A universal hash of multisets of records: the sum of F(source) G(symbol) H(target) at two points, modulo
// the prime 2^61 - 1. F and H are products of one random number for each 11 bits of an ID.
#pragma once

#include <array>

#include "base/bits.h"
#include "collective/communicator.h"
#include "shardfile/shard_piece.h"

namespace dfamin {

/// The values at both points, reduced.
struct RecordHash {
  static constexpr std::uint64_t kPrime = (std::uint64_t{1} << 61) - 1;

  /// Requires `value` < 2^125.
  static std::uint64_t reduce_value(Uint128 value) {
    const auto high = static_cast<std::uint64_t>(value >> 61);
    const std::uint64_t sum = (static_cast<std::uint64_t>(value) & kPrime) + (high & kPrime) + (high >> 61);
    const std::uint64_t folded = (sum & kPrime) + (sum >> 61);
    return std::min(folded, folded - kPrime);
  }
  /// Requires `count` < kPrime.
  static RecordHash make_constant(std::uint64_t count) { return {{count, count}}; }

  RecordHash operator+(const RecordHash& other) const {
    const auto add_values = [](std::uint64_t left, std::uint64_t right) {
      return std::min(left + right, left + right - kPrime);
    };
    return {{add_values(values[0], other.values[0]), add_values(values[1], other.values[1])}};
  }
  RecordHash operator-(const RecordHash& other) const {
    return *this + RecordHash{{kPrime - other.values[0], kPrime - other.values[1]}};
  }
  RecordHash operator*(const RecordHash& other) const {
    return {{reduce_value(Uint128{values[0]} * other.values[0]),
             reduce_value(Uint128{values[1]} * other.values[1])}};
  }
  RecordHash& operator+=(const RecordHash& other) { return *this = *this + other; }
  bool operator==(const RecordHash&) const = default;

  std::array<std::uint64_t, 2> values{};
};

/// F or H. It reuses the factors of the high bits of the previous ID, so it is not thread-safe.
class IdHasher {
 public:
  static constexpr unsigned kDigitBits = 11;
  static constexpr std::size_t kDigitCount = 6;
  static constexpr std::size_t kKeySize = kDigitCount << kDigitBits;

  explicit IdHasher(std::span<const RecordHash> key) : key_(key) {}

  RecordHash hash_id(UserId id) {
    if (const UserId high_bits = id >> 2 * kDigitBits; std::exchange(high_bits_, high_bits) != high_bits)
      high_product_ = (get_factor(id, 2) * get_factor(id, 3)) * (get_factor(id, 4) * get_factor(id, 5));
    return get_factor(id, 0) * get_factor(id, 1) * high_product_;
  }

 private:
  const RecordHash& get_factor(UserId id, std::size_t digit) const {
    return key_[digit << kDigitBits | (id >> digit * kDigitBits) % (1U << kDigitBits)];
  }

  std::span<const RecordHash> key_;
  UserId high_bits_ = UINT64_MAX;
  RecordHash high_product_;
};

class RecordHasher {
 public:
  /// Collective. Rank 0 takes every bit of the key from the operating system's random generator.
  explicit RecordHasher(Communicator& communicator);

  RecordHash hash_source(UserId id) { return sources_.hash_id(id); }
  RecordHash hash_target(UserId id) { return targets_.hash_id(id); }
  /// Requires `symbol` <= kMatchSymbol.
  const RecordHash& hash_symbol(std::size_t symbol) const { return key_[2 * IdHasher::kKeySize + symbol]; }
  RecordHash hash_rule(RuleId rule_id) { return hash_symbol(kMatchSymbol) * hash_target(rule_id); }

  RecordHash hash_piece(const ShardPiece& piece);

 private:
  Buffer<RecordHash> key_;
  IdHasher sources_;
  IdHasher targets_;
};

}  // namespace dfamin
