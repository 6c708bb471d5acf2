#pragma once

#include "refine/hash_coefficients.h"
#include "refine/sweep_split/sweep_key.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The fingerprint of a state in a sweep round is the sum of coefficient(symbol) * child index modulo 2^64
/// over its transitions, plus the hash of its label or of the value of a closure or a path hash.
class SweepHash {
 public:
  SweepHash(const RefineOptions& options, const Shape& shape)
      : value_coefficient_(static_cast<std::uint64_t>(draw_hash_coefficient(options, shape.symbol_count)) |
                           1),
        masks_{
            ~std::uint64_t{0} << (64 - 8 * get_light_fingerprint_size(shape.state_count)) & ~std::uint64_t{1},
            ~std::uint64_t{1}} {}

  static Buffer<std::uint64_t> draw_symbol_coefficients(const RefineOptions& options, const Shape& shape) {
    Buffer<std::uint64_t> coefficients(shape.symbol_count);
    for (std::uint32_t symbol = 0; symbol < shape.symbol_count; ++symbol)
      coefficients[symbol] = static_cast<std::uint64_t>(draw_hash_coefficient(options, symbol));
    return coefficients;
  }

  /// Returns SweepKey::fingerprint. The two terms are truncated separately, so that a message can have either
  /// the result, or the `value` and the result without it.
  std::uint64_t make_fingerprint(std::uint64_t row_sum, std::uint64_t value, bool is_heavy) const {
    return (row_sum & get_mask(is_heavy)) + hash_value(value, is_heavy) + std::uint64_t{is_heavy};
  }

  /// Returns 0 for 0. The shift carries a difference in the high bits into all bits of the product.
  std::uint64_t hash_value(std::uint64_t value, bool is_heavy) const {
    value *= 0x9E3779B97F4A7C15;
    return (value ^ value >> 32) * value_coefficient_ & get_mask(is_heavy);
  }

 private:
  std::uint64_t get_mask(bool is_heavy) const { return masks_[is_heavy ? 1 : 0]; }

  std::uint64_t value_coefficient_;
  std::array<std::uint64_t, 2> masks_;  ///< Of a light and of a heavy block.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
