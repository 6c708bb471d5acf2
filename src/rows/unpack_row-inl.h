// Highway's per-target include guard.
#if defined(DFAMIN_UNPACK_ROW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_UNPACK_ROW_INL_H
#undef DFAMIN_UNPACK_ROW_INL_H
#else
#define DFAMIN_UNPACK_ROW_INL_H
#endif

#include "rows/packed_rows.h"
#include "rows/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// The steps of unpack_rows. A local instance stays in registers, where no store of a target can alias it.
class RowUnpacker {
 public:
  RowUnpacker(const PackedRows& packed, const StateId* patch_values)
      : symbol_count_(packed.symbol_count),
        padded_count_(hwy::RoundUpTo(symbol_count_, simd::Lanes(kTag))),
        offsets_(packed.patch_offsets.data()),
        symbols_(packed.patch_symbols.data()),
        sets_(packed.symbol_sets.data()),
        values_(patch_values) {}

  HWY_INLINE void prefetch_patches(std::size_t row) const {
    __builtin_prefetch(symbols_ + offsets_[row]);
    __builtin_prefetch(values_ + offsets_[row]);
  }

  /// `reference` is the expanded reference of `row`, or `targets` if it has none. Reads and overwrites up to
  /// kRowPadding elements after `targets`, and reads as many after `reference`: unlike overlapping vectors,
  /// whole ones are forwarded from the stores of one row to the loads of the next.
  HWY_INLINE void unpack_row(std::size_t row, const StateId* reference, StateId* targets) const {
    const std::size_t first_patch = offsets_[row];
    const std::size_t end_patch = offsets_[row + 1];
    if (end_patch - first_patch == symbol_count_)
      return copy_values(values_ + first_patch, symbol_count_, targets);
    for (std::size_t index = padded_count_; index > 0;) {
      index -= simd::Lanes(kTag);
      simd::StoreU(simd::LoadU(kTag, reference + index), kTag, targets + index);
    }
    for (std::size_t patch = first_patch; patch < end_patch; ++patch) {
      const std::size_t symbol = symbols_[patch];
      if (symbol < symbol_count_) {
        targets[symbol] = values_[patch];
      } else {
        patch_symbols(sets_[symbol - symbol_count_], values_[patch], targets);
      }
    }
  }

 private:
  /// Blends, because the masked stores of AVX2 are microcoded on AMD processors.
  HWY_INLINE void patch_symbols(SymbolSet set, StateId value, StateId* targets) const {
    const std::size_t end = std::min(set.first_symbol + kSymbolsPerMask, padded_count_);
    for (std::size_t index = set.first_symbol; index < end; index += simd::Lanes(kTag)) {
      const auto bits = std::bit_cast<std::array<std::uint8_t, sizeof set.mask>>(set.mask);
      const auto old_values = simd::LoadU(kTag, targets + index);
      simd::StoreU(
          simd::IfThenElse(simd::LoadMaskBits(kTag, bits.data()), simd::Set(kTag, value), old_values), kTag,
          targets + index);
      set.mask >>= simd::Lanes(kTag);
    }
  }

  std::size_t symbol_count_;
  std::size_t padded_count_;
  const std::uint32_t* offsets_;
  const std::uint16_t* symbols_;
  const SymbolSet* sets_;
  const StateId* values_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
