#include "verify/kernels/hash_coefficients.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HashCoefficients::HashCoefficients(std::uint64_t seed, std::uint32_t symbol_count)
    : groups_((symbol_count + kSymbolsPerMask - 1) / kSymbolsPerMask),
      prefix_sums_(symbol_count + 1),
      cache_(1 << kCacheBits) {
  for (std::size_t symbol = 0; symbol < symbol_count; ++symbol) {
    CoefficientGroup& group = groups_[symbol / kSymbolsPerMask];
    for (std::size_t hash = 0; hash < kHashCount; ++hash) {
      const std::uint64_t coefficient = mix_bits(seed + mix_bits(symbol * kHashCount + hash)) >> 32;
      (symbol % 2 == 0 ? group.even_symbols : group.odd_symbols)[hash][symbol % kSymbolsPerMask / 2] =
          coefficient;
      prefix_sums_[symbol + 1][hash] = prefix_sums_[symbol][hash] + coefficient;
    }
  }
}

void HashCoefficients::sum_coefficients(SymbolSet symbols, CachedSet& entry) const {
  std::array<std::uint64_t, kHashCount> sums{};
  for (SymbolMask rest = symbols.mask; rest != 0;) {
    // The carry clears the lowest run of symbols, and sets the bit after it.
    const SymbolMask carried = rest + (rest & -rest);
    const auto& first = prefix_sums_[symbols.first_symbol + std::countr_zero(rest)];
    const auto& end = prefix_sums_[symbols.first_symbol + std::countr_zero(carried)];
    for (std::size_t hash = 0; hash < kHashCount; ++hash) sums[hash] += end[hash] - first[hash];
    rest &= carried;
  }
  entry = {symbols, sums};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
