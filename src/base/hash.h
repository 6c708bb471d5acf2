#pragma once

#include <cstdint>

#include "base/bits.h"

namespace dfamin {

/// Returns a word to hash for a pair of values of up to 40 bits. Values of 32 bits become its halves.
constexpr std::uint64_t fold_pair(std::uint64_t high, std::uint64_t low) {
  return (high << 32 | get_low_bits(low)) ^ (high >> 32 << 32 | low >> 32) * 0x9E3779B97F4A7C15;
}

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
