// Highway's per-target include guard.
#if defined(DFAMIN_TARGET_GROUPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_TARGET_GROUPS_INL_H
#undef DFAMIN_TARGET_GROUPS_INL_H
#else
#define DFAMIN_TARGET_GROUPS_INL_H
#endif

#include "automaton/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

/// Whether most of a sample of `symbols` are alone in their group. Then grouping costs more than it saves.
template <typename FindGroup>
HWY_INLINE bool has_mostly_single_symbols(SymbolMask symbols, FindGroup find_group) {
  constexpr int kMinSymbolCount = 40;
  constexpr int kSampleSize = 8;
  constexpr int kMinSingleCount = 4;
  if (std::popcount(symbols) < kMinSymbolCount) return false;
  int single_count = 0;
  for (int first = 0; first < kMinSymbolCount; first += kMinSymbolCount / kSampleSize) {
    const int group_size = std::popcount(symbols & find_group(first + std::countr_zero(symbols >> first)));
    if (group_size > int{kSymbolsPerMask} / 2) return false;
    single_count += static_cast<int>(group_size == 1);
  }
  return single_count >= kMinSingleCount;
}

/// Partitions `symbols`, and calls `visit(symbol, group)` with each group and its lowest symbol.
/// `find_group(symbol)` returns the symbols that may share a group with `symbol`. In a row that looks random,
/// each symbol is a group by itself.
template <typename FindGroup, typename Visit>
HWY_INLINE void for_each_group(SymbolMask symbols, FindGroup find_group, Visit visit) {
  if (has_mostly_single_symbols(symbols, find_group)) {
    for (; symbols != 0; symbols &= symbols - 1) visit(std::countr_zero(symbols), symbols & -symbols);
  }
  while (symbols != 0) {
    const int symbol = std::countr_zero(symbols);
    const SymbolMask group = symbols & find_group(symbol);
    visit(symbol, group);
    symbols ^= group;
  }
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
