// The definition of hash rounds, which the refinement computes and the verifier checks.
//
// In each hash round, every state gets a 2-bit *digit* that depends on its label, its earlier digits and the
// last digits of its targets. The digits of a state are its *trace*. By induction, equivalent states have
// equal traces, so round 0 may split by trace as well as by label. A collision only leaves a split to a later
// round.
#pragma once

#include <array>
#include <cstdint>

#include "automaton/dataset.h"
#include "base/hash.h"

namespace dfamin {

inline constexpr unsigned kDigitBits = 2;
inline constexpr std::uint32_t kDigitMask = (1U << kDigitBits) - 1;

/// The digits of one *pass* of hash rounds. The last is in the lowest bits.
using TraceWord = std::uint16_t;
inline constexpr std::uint32_t kHashRoundsPerPass = 8;
inline constexpr std::uint32_t kMaxHashPassCount = 8;

/// `round` counts from the start of the pass.
constexpr std::uint32_t get_digit(TraceWord word, std::uint32_t round) {
  return word >> (kHashRoundsPerPass - 1 - round) * kDigitBits & kDigitMask;
}

/// The sum of get_digit_coefficient(symbol) * digit(target) over a row, with the digits of the round before.
/// It is 0 in the first round. Only the low kDigitSumBits count.
using DigitSum = std::uint16_t;
inline constexpr unsigned kDigitSumBits = 13;

constexpr DigitSum get_digit_coefficient(std::uint64_t seed, std::uint32_t symbol) {
  return mix_bits(seed + symbol) | 1;
}

/// A *history* is a hash of a state's label and its digits so far.
constexpr std::uint32_t start_history(std::uint64_t seed, Label label) {
  return get_low_bits(mix_bits(~seed + label));
}

constexpr std::uint32_t compute_digit(std::uint32_t history, DigitSum sum) {
  return (sum % (1U << kDigitSumBits) + 0x9E370000) * (history | 1) >> (32 - kDigitBits);
}

constexpr std::uint32_t extend_history(std::uint32_t history, std::uint32_t digit) {
  const std::uint32_t product = (history + digit + 1) * 0x85EBCA6B;
  return product ^ product >> 15;
}

/// Folds a trace, from 0, into the value by which round 0 splits.
constexpr std::uint64_t extend_trace_hash(std::uint64_t hash, TraceWord word) {
  return mix_bits(hash + word);
}

struct TraceCertificate {
  std::uint64_t seed = 0;
  std::uint32_t pass_count = 0;
  /// A TraceWord per *input* state. An output state has the trace of its smallest member.
  std::array<Dataset, kMaxHashPassCount> passes;
};

}  // namespace dfamin
