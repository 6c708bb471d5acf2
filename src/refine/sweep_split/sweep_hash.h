#pragma once

#include "refine/hash_coefficients.h"
#include "refine/sweep_split/sweep_key.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The fingerprint of a state in a sweep round is the sum of coefficient(symbol) * child index modulo 2^64
/// over its transitions, plus the hash of its label or of the value of a closure or a path hash.
class SweepHash {
 public:
  SweepHash(const RefineOptions& options, const Shape& shape)
      : symbols_(shape.symbol_count),
        value_coefficient_(static_cast<std::uint64_t>(draw_hash_coefficient(options, shape.symbol_count)) |
                           1),
        light_mask_(~std::uint64_t{0} << (64 - 8 * get_light_fingerprint_size(shape.state_count)) &
                    ~std::uint64_t{1}) {
    for (std::uint32_t symbol = 0; symbol < shape.symbol_count; ++symbol)
      symbols_[symbol] = static_cast<std::uint64_t>(draw_hash_coefficient(options, symbol));
  }

  std::span<const std::uint64_t> get_symbol_coefficients() const { return symbols_; }

  /// A bijection that keeps 0. The shift carries a difference in the high bits into all bits of the product.
  std::uint64_t hash_value(std::uint64_t value) const {
    value *= 0x9E3779B97F4A7C15;
    return (value ^ value >> 32) * value_coefficient_;
  }

  /// Returns SweepKey::fingerprint.
  std::uint64_t truncate_sum(std::uint64_t sum, bool is_heavy) const {
    return select_value(is_heavy, sum | 1, sum & light_mask_);
  }

 private:
  Buffer<std::uint64_t> symbols_;
  std::uint64_t value_coefficient_;
  std::uint64_t light_mask_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
