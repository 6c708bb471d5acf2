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

  std::uint64_t draw_bits() { return mix_bits(counter_++); }

  /// Returns a value in [0, `limit`).
  std::uint32_t draw_uniform(std::uint32_t limit) { return (draw_bits() >> 32) * limit >> 32; }

  /// Returns a value in [0, `limit`). The ranges {0}, {1, 2}, {3 .. 6}, ... are equally likely: Zipf's law
  /// with exponent 1, as a step function.
  std::uint32_t draw_zipf(std::uint32_t limit) {
    while (true) {
      const std::uint64_t bits = draw_bits();
      const std::uint32_t range_size = 1U << ((bits >> 32) * std::bit_width(limit) >> 32);
      const std::uint32_t value = range_size - 1 + (bits & (range_size - 1));
      if (value < limit) return value;
    }
  }

 private:
  std::uint64_t counter_;
};

}  // namespace dfamin
