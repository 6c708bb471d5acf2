#pragma once

#include <cstdint>

namespace dfamin {

__extension__ using Uint128 = unsigned __int128;

/// The SplitMix64 step: a bijection in which every input bit affects every output bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value += 0x9E3779B97F4A7C15;
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

/// Fibonacci hashing into a table of 2^`slot_bits` entries. Requires 1 <= `slot_bits` <= 32.
constexpr std::uint32_t hash_to_slot(std::uint64_t value, unsigned slot_bits) {
  return static_cast<std::uint32_t>((value * 0x9E3779B97F4A7C15) >> (64 - slot_bits));
}

}  // namespace dfamin
