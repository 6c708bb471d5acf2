// The fingerprint of a state in a round: the sum of coefficient(symbol) * child index modulo 2^128 over its
// transitions, plus a term for a label or for the value of a closure, a path hash or a jump. The members of a
// block agreed on the blocks of all targets one round ago, so the child indexes alone decide the split. With
// random coefficients, the leading bits are an almost universal hash of them (multilinear hashing).
#pragma once

#include "base/sort.h"
#include "refine/blocks.h"
#include "refine/hash_coefficients.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

class FingerprintCoefficients {
 public:
  FingerprintCoefficients(const RefineOptions& options, std::uint32_t symbol_count) : symbols_(symbol_count) {
    std::uint64_t index = 0;
    for (Uint128& coefficient : symbols_) coefficient = draw_hash_coefficient(options, index++);
    for (Uint128& coefficient : words_) coefficient = draw_hash_coefficient(options, index++);
  }

  std::span<const Uint128> get_symbol_coefficients() const { return symbols_; }

  // Both return 0 for 0.
  Uint128 hash_label(Label label) const { return words_[0] * label; }
  Uint128 hash_value(std::uint64_t value) const {
    return words_[1] * get_high(value) + words_[2] * get_low(value);
  }

 private:
  Buffer<Uint128> symbols_;
  std::array<Uint128, 3> words_{};  ///< For a label, and for the halves of a value.
};

/// The leading 96 bits of the fingerprint of one state.
struct StateFingerprint {
  /// The most that KeyCollector::add_states takes at once.
  static constexpr std::size_t kMaxBatchSize = 256;

  static StateFingerprint truncate_sum(Uint128 sum, std::size_t position) {
    return {static_cast<std::uint64_t>(sum >> 64), get_low_bits(static_cast<std::uint64_t>(sum >> 32)),
            Position(position)};
  }

  std::uint64_t high;
  std::uint32_t low;
  Position position;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
