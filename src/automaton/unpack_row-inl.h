// Highway's per-target include guard.
#if defined(DFAMIN_UNPACK_ROW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_UNPACK_ROW_INL_H
#undef DFAMIN_UNPACK_ROW_INL_H
#else
#define DFAMIN_UNPACK_ROW_INL_H
#endif

#include "automaton/packed_rows.h"
#include "automaton/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

/// One step of unpack_rows. `reference` is the expanded reference of `row`, or `targets` if it has none.
HWY_INLINE void unpack_row(const PackedRows& packed, std::size_t row, const StateId* patch_values,
                           const StateId* reference, StateId* targets) {
  const std::uint32_t symbol_count = packed.symbol_count;
  const std::size_t first_patch = packed.patch_offsets[row];
  const std::size_t end_patch = packed.patch_offsets[row + 1];
  if (packed.is_literal(row)) return copy_values(patch_values + first_patch, symbol_count, targets);
  if (reference != targets) copy_values(reference, symbol_count, targets);
  for (std::size_t patch = first_patch; patch < end_patch; ++patch) {
    const std::uint32_t symbol = packed.patch_symbols[patch];
    if (symbol < symbol_count) {
      targets[symbol] = patch_values[patch];
    } else {
      const SymbolSet& set = packed.symbol_sets[symbol - symbol_count];
      fill_values(targets + set.first_symbol,
                  std::min<std::uint32_t>(kSymbolsPerMask, symbol_count - set.first_symbol), set.mask,
                  patch_values[patch]);
    }
  }
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
