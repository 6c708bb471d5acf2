#include "verify/symbol_weights.h"

namespace dfamin::verify {
namespace {

template <typename Groups>
auto& get_weight(Groups& groups, std::size_t symbol, std::size_t hash) {
  auto& group = groups[symbol / kSymbolsPerGroup];
  return (symbol % 2 == 0 ? group.even_symbols : group.odd_symbols)[hash][symbol % kSymbolsPerGroup / 2];
}

}  // namespace

SymbolWeights::SymbolWeights(std::uint64_t seed, std::uint32_t symbol_count)
    : groups_((symbol_count + kSymbolsPerGroup - 1) / kSymbolsPerGroup), cache_(1 << kCacheBits) {
  for (std::size_t symbol = 0; symbol < symbol_count; ++symbol) {
    for (std::size_t hash = 0; hash < kHashCount; ++hash)
      get_weight(groups_, symbol, hash) = mix_bits(seed + mix_bits(symbol * kHashCount + hash)) >> 32;
  }
}

SymbolWeights::CachedSet SymbolWeights::sum_weights(SymbolSet symbols) const {
  CachedSet set{symbols};
  for (SymbolMask rest = symbols.mask; rest != 0; rest &= rest - 1) {
    for (std::size_t hash = 0; hash < kHashCount; ++hash)
      set.weights[hash] += get_weight(groups_, symbols.first_symbol + std::countr_zero(rest), hash);
  }
  return set;
}

}  // namespace dfamin::verify
