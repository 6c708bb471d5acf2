// Checked conversions to 32 bits.
#pragma once

#include <cstdint>
#include <type_traits>

namespace dfamin {

/// The values that count as too large for 32 bits. A test replaces them by the upper IDs of a small job, so
/// that it fails wherever an ID reaches a type of one rank.
struct OverflowRange {
  std::uint64_t first = std::uint64_t{1} << 32;
  std::uint64_t size = -first;
};
inline OverflowRange overflow_range;

/// Throws std::overflow_error.
[[noreturn, gnu::cold]] void throw_narrowing_error(std::uint64_t value, std::uint64_t max_value);

constexpr bool overflows_32_bits(std::uint64_t value) {
  if (std::is_constant_evaluated()) return value > UINT32_MAX;
  return value - overflow_range.first < overflow_range.size;
}

/// Whether all states of an automaton, and a sentinel, fit 32 bits. For choices that affect no block number.
inline bool has_32_bit_states(std::uint64_t state_count) { return state_count + 1 < overflow_range.first; }

}  // namespace dfamin
