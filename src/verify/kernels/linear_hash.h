// A hash of 32-bit words: three sums modulo 2^64 of each word times its own uniform 32-bit coefficient. Two
// different sequences of words have the same hash with a probability of at most 2^-96
// (docs/design/verification.md).
#pragma once

#include <array>

#include "automaton/certificate.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct LinearHash {
  static constexpr std::size_t kSumCount = 3;

  /// For hashes of different parts, returns that of both.
  LinearHash operator+(const LinearHash& other) const {
    return {{sums[0] + other.sums[0], sums[1] + other.sums[1], sums[2] + other.sums[2]}};
  }
  LinearHash operator-(const LinearHash& other) const {
    return {{sums[0] - other.sums[0], sums[1] - other.sums[1], sums[2] - other.sums[2]}};
  }
  bool operator==(const LinearHash& other) const {
    return ((sums[0] ^ other.sums[0]) | (sums[1] ^ other.sums[1]) | (sums[2] ^ other.sums[2])) == 0;
  }

  std::array<std::uint64_t, kSumCount> sums{};
};

/// The label, the targets and the result of a state each have their own coefficients.
class LinearHasher {
 public:
  /// The coefficients of consecutive words of the targets, in the layout of vector multiplication.
  struct alignas(64) WordGroup {
    static constexpr std::size_t kWordCount = 16;
    using Lanes = std::array<std::array<std::uint64_t, kWordCount / 2>, LinearHash::kSumCount>;

    Lanes even_words;
    Lanes odd_words;
  };

  static std::size_t get_key_size(std::uint32_t symbol_count);

  /// Consumes get_key_size bytes.
  LinearHasher(ByteReader& key, std::uint32_t symbol_count);

  LinearHash hash_label(Label label) const { return hash_word(label, coefficients_.label); }

  /// Returns what the hash of the targets gains if that of `symbol` changes.
  LinearHash hash_change(std::size_t symbol, StateId old_target, StateId target) const {
    LinearHash hash;
    for (std::size_t word = 0; word < kWordsPerId; ++word) {
      hash = hash + hash_word(std::uint64_t{get_id_word(&target, word)} - get_id_word(&old_target, word),
                              target_coefficients_[symbol * kWordsPerId + word]);
    }
    return hash;
  }

  /// Returns the term of one lane of a result.
  LinearHash hash_result(std::uint32_t lane, std::uint64_t value) const {
    return hash_word(get_low_bits(value), coefficients_.result[lane][0]) +
           hash_word(value >> 32, coefficients_.result[lane][1]);
  }

  // For linear_hash-inl.h. The last group is filled with zeros.
  std::size_t get_symbol_count() const { return target_coefficients_.size() / kWordsPerId; }
  std::span<const WordGroup> get_groups() const { return groups_; }

 private:
  using WordCoefficients = std::array<std::uint32_t, LinearHash::kSumCount>;

  struct Coefficients {
    WordCoefficients label;
    std::array<std::array<WordCoefficients, 2>, kMaxLaneCount> result;
  };

  static LinearHash hash_word(std::uint64_t word, const WordCoefficients& coefficients) {
    return {{coefficients[0] * word, coefficients[1] * word, coefficients[2] * word}};
  }

  Coefficients coefficients_;
  Buffer<WordCoefficients> target_coefficients_;  ///< By word.
  std::vector<WordGroup> groups_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
