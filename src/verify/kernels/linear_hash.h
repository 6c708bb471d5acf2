// A hash of 32-bit words: three sums modulo 2^64 of each word times its own uniform 32-bit coefficient. Two
// different sequences of words have the same hash with a probability of at most 2^-96
// (docs/verification.md).
#pragma once

#include <array>

#include "automaton/certificate.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct LinearHash {
  static constexpr std::size_t kSumCount = 3;

  /// For hashes of different parts, returns that of both.
  LinearHash operator+(LinearHash other) const {
    for (std::size_t index = 0; index < kSumCount; ++index) other.sums[index] += sums[index];
    return other;
  }
  bool operator==(const LinearHash&) const = default;

  std::array<std::uint64_t, kSumCount> sums{};
};

/// The label, the targets and the result of a state each have their own coefficients.
class LinearHasher {
 public:
  static std::size_t get_key_size(std::uint32_t symbol_count);

  /// Consumes get_key_size bytes.
  LinearHasher(ByteReader& key, std::uint32_t symbol_count);

  LinearHash hash_label(Label label) const { return hash_word(label, coefficients_.label); }

  /// Reads one ID for each symbol.
  LinearHash hash_targets(const StateId* targets) const;

  /// Requires at most kMaxLaneCount `values`.
  LinearHash hash_result(std::span<const std::uint64_t> values) const {
    LinearHash hash;
    for (std::size_t lane = 0; lane < values.size(); ++lane) {
      hash = hash + hash_word(get_low_bits(values[lane]), coefficients_.result[lane][0]) +
             hash_word(get_low_bits(values[lane] >> 32), coefficients_.result[lane][1]);
    }
    return hash;
  }

 private:
  using WordCoefficients = std::array<std::uint32_t, LinearHash::kSumCount>;

  struct Coefficients {
    WordCoefficients label;
    std::array<std::array<WordCoefficients, 2>, kMaxLaneCount> result;
  };

  static LinearHash hash_word(std::uint32_t word, const WordCoefficients& coefficients) {
    LinearHash hash;
    for (std::size_t index = 0; index < LinearHash::kSumCount; ++index)
      hash.sums[index] = std::uint64_t{coefficients[index]} * word;
    return hash;
  }

  Coefficients coefficients_;
  std::size_t target_word_count_;
  /// For each sum, one for each word of the targets. An unused element follows.
  Buffer<std::uint32_t> target_coefficients_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
