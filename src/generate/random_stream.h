#pragma once

#include <bit>
#include <cstdint>

#include "base/hash.h"

namespace dfamin {

/// Pseudo-random numbers that depend on (`seed`, `key`) alone. The distributions of <random> differ between
/// standard libraries, so parts from different machines would not fit together.
class RandomStream {
 public:
  RandomStream(std::uint64_t seed, std::uint64_t key) : counter_(mix_bits(mix_bits(seed) + key)) {}

  /// One of several streams of a `key` below 2^56, selected by a `kind` below 256.
  RandomStream(std::uint64_t seed, std::uint64_t kind, std::uint64_t key)
      : RandomStream(seed, (key >> 32 << 8 | kind) << 32 | get_low_bits(key)) {}

  std::uint64_t draw_bits() { return mix_bits(counter_++); }

  /// Returns a value in [0, `limit`).
  std::uint32_t draw_uniform(std::uint32_t limit) { return (draw_bits() >> 32) * limit >> 32; }

  /// Like draw_uniform, with which it agrees if `limit` has 32 bits.
  std::uint64_t draw_uniform64(std::uint64_t limit) {
    if (limit <= UINT32_MAX) return draw_uniform(get_low_bits(limit));
    return static_cast<std::uint64_t>(Uint128{draw_bits()} * limit >> 64);
  }

  /// Returns a value in [0, `limit`). The ranges {0}, {1, 2}, {3 .. 6}, ... are equally likely: Zipf's law
  /// with exponent 1, as a step function.
  std::uint64_t draw_zipf(std::uint64_t limit) {
    while (true) {
      const std::uint64_t bits = draw_bits();
      const std::uint64_t range_size = std::uint64_t{1} << ((bits >> 32) * std::bit_width(limit) >> 32);
      const std::uint64_t value = range_size - 1 + (bits & (range_size - 1));
      if (value < limit) return value;
    }
  }

 private:
  std::uint64_t counter_;
};

}  // namespace dfamin
