// The values of a closure, and the equation that they solve.
//
// With source(x) = 0 for a state that is no source, a closure finds the only solution of
//
//     value(x) = source(x)                                                     if x is a known singleton,
//     value(x) = max(source(x), pass_value(value(t)) for each target t of x)   otherwise.
//
// Equivalent states get equal values, because `source` and the singletons are functions of the block.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/hash.h"

namespace dfamin {

/// A length in the high 16 bits, and a tag in the low ones. 0 means no value.
using ClosureValue = std::uint32_t;
/// The greatest length of a value that a state can be the source of (closure/regions.h).
using Radius = std::uint16_t;

inline constexpr ClosureValue kLengthUnit = 1U << 16;
inline constexpr Radius kMaxRadius = UINT16_MAX;
/// A source of a smaller radius would tell no more than the round itself.
inline constexpr Radius kMinSourceRadius = 2;

constexpr std::uint32_t get_length(ClosureValue value) { return value / kLengthUnit; }

/// Returns what a state with `value` offers to its predecessors.
constexpr ClosureValue pass_value(ClosureValue value) {
  return value < kLengthUnit ? 0 : value - kLengthUnit;
}

/// Returns source(x) for the members of `block`, which the last round created. `radius` is the least radius
/// of the members. Two sources on one chain offer equal lengths: the tag lets the one with the greater radius
/// pass through the other. Equal tags can only delay a split. Consecutive blocks mostly get consecutive tags,
/// which compress.
constexpr ClosureValue make_source_value(std::uint64_t block, Radius radius) {
  if (radius < kMinSourceRadius) return 0;
  return radius * kLengthUnit | std::min<std::uint32_t>(radius, 255) << 8 |
         get_low_bits(block + mix_bits(block / 256)) % 256;
}

}  // namespace dfamin
