#pragma once

#include <array>
#include <cmath>

#include "base/hash.h"
#include "shardfile/shard_file.h"

namespace dfamin {

/// A HyperLogLog sketch: the number of distinct IDs, with a standard error of 6.5%.
struct IdSketch {
  static constexpr unsigned kIndexBits = 8;

  void add_ids(std::span<const UserId> ids) {
    for (const UserId id : ids) {
      const std::uint64_t hash = mix_bits(id);
      std::uint8_t& value = registers[hash >> (64 - kIndexBits)];
      const auto rank = static_cast<std::uint8_t>(std::countl_zero(hash << kIndexBits | 1) + 1);
      if (rank > value) value = rank;
    }
  }

  /// Adds the IDs of `other`.
  IdSketch& operator+=(const IdSketch& other) {
    std::ranges::transform(registers, other.registers, registers.begin(), std::ranges::max);
    return *this;
  }

  double estimate_count() const {
    constexpr double kSize = 1 << kIndexBits;
    constexpr double kBiasCorrection = 0.718;
    double sum = 0;
    for (const std::uint8_t value : registers) sum += std::ldexp(1, -value);
    const double estimate = kBiasCorrection * kSize * kSize / sum;
    const auto empty_count = static_cast<double>(std::ranges::count(registers, 0));
    return estimate < 2.5 * kSize && empty_count > 0 ? kSize * std::log(kSize / empty_count) : estimate;
  }

  std::array<std::uint8_t, 1 << kIndexBits> registers{};
};

}  // namespace dfamin
