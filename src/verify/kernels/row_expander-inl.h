// The verifier's vector operations on rows. They repeat some of rows/ on purpose: a fault in a shared
// kernel would change the result and its check alike.

// Highway's per-target include guard.
#if defined(DFAMIN_ROW_EXPANDER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_ROW_EXPANDER_INL_H
#undef DFAMIN_ROW_EXPANDER_INL_H
#else
#define DFAMIN_ROW_EXPANDER_INL_H
#endif

#include "rows/packed_rows.h"
#include "rows/row_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;
namespace row_sums = dfamin::DFAMIN_ID_NAMESPACE::HWY_NAMESPACE;
using row_sums::kSumTag;
using row_sums::kWordTag;

HWY_INLINE SymbolMask convert_to_bits(simd::Mask<decltype(kWordTag)> mask) {
  std::array<std::uint8_t, sizeof(SymbolMask)> bytes{};
  simd::StoreMaskBits(kWordTag, mask, bytes.data());
  return simd::MaxLanes(kWordTag) > 8 ? bytes[0] | bytes[1] << 8 : bytes[0];
}

/// Returns the indexes below `count` <= 64 at which `values` equals the vectors of `get_other(index)`. Reads
/// up to kRowPadding further elements.
template <typename GetOther>
HWY_INLINE SymbolMask match_lanes(const std::uint32_t* values, std::uint32_t count, GetOther get_other) {
  SymbolMask mask = 0;
  for (std::size_t index = 0; index < kSymbolsPerMask; index += simd::Lanes(kWordTag)) {
    if (index >= count) break;
    mask |= convert_to_bits(simd::Eq(simd::LoadU(kWordTag, values + index), get_other(index))) << index;
  }
  return count == 0 ? 0 : mask & ~SymbolMask{0} >> (kSymbolsPerMask - count);
}

HWY_INLINE SymbolMask match_values(const std::uint32_t* left, const std::uint32_t* right,
                                   std::uint32_t count) {
  return match_lanes(left, count,
                     [=](std::size_t index) HWY_ATTR { return simd::LoadU(kWordTag, right + index); });
}

HWY_INLINE SymbolMask match_value(const std::uint32_t* values, std::uint32_t count, std::uint32_t value) {
  return match_lanes(values, count, [=](std::size_t) HWY_ATTR { return simd::Set(kWordTag, value); });
}

/// Expands rows, with `patch_values` in place of their patch targets. A local instance stays in registers.
template <typename Value>
class RowExpander {
 public:
  RowExpander(const PackedRows& rows, const Value* patch_values)
      : symbol_count_(rows.symbol_count),
        padded_count_(hwy::RoundUpTo(symbol_count_, simd::Lanes(kTag))),
        offsets_(rows.patch_offsets.data()),
        symbols_(rows.patch_symbols.data()),
        sets_(rows.symbol_sets.data()),
        patch_values_(patch_values) {}

  /// `reference` is the expanded reference of `row`, or `values` if it has none. Accesses up to kRowPadding
  /// elements after both.
  HWY_INLINE void expand_row(std::size_t row, const Value* reference, Value* values) const {
    std::size_t patch = offsets_[row];
    const std::size_t end_patch = offsets_[row + 1];
    if (end_patch - patch == symbol_count_) {
      std::copy_n(patch_values_ + patch, symbol_count_, values);
      return;
    }
    // Descending, because the padding of `reference` may be the start of `values`.
    for (std::size_t end = padded_count_; end != 0; end -= simd::Lanes(kTag)) {
      const std::size_t index = end - simd::Lanes(kTag);
      simd::StoreU(simd::LoadU(kTag, reference + index), kTag, values + index);
    }
    for (; patch < end_patch; ++patch) {
      if (const std::size_t symbol = symbols_[patch]; symbol >= symbol_count_) {
        assign_symbols(sets_[symbol - symbol_count_], patch_values_[patch], values);
      } else {
        values[symbol] = patch_values_[patch];
      }
    }
  }

 private:
  static constexpr simd::CappedTag<Value, 64 / sizeof(Value)> kTag{};

  HWY_INLINE void assign_symbols(SymbolSet set, Value value, Value* values) const {
    static constexpr auto kLaneBits = [] {
      std::array<Value, 32> bits{};
      for (std::size_t lane = 0; lane < bits.size(); ++lane) bits[lane] = 1U << lane;
      return bits;
    }();
    const std::size_t count = padded_count_ - set.first_symbol;
    values += set.first_symbol;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kSymbolsPerMask; lane += simd::Lanes(kTag)) {
      if (lane >= count) break;
      const auto half_mask = simd::Set(kTag, get_low_bits(set.mask >> (lane & 32)));
      const auto is_selected = simd::TestBit(half_mask, simd::LoadU(kTag, &kLaneBits[lane % 32]));
      simd::StoreU(simd::IfThenElse(is_selected, simd::Set(kTag, value), simd::LoadU(kTag, values + lane)),
                   kTag, values + lane);
    }
  }

  std::size_t symbol_count_;
  std::size_t padded_count_;
  const std::uint32_t* offsets_;
  const std::uint16_t* symbols_;
  const SymbolSet* sets_;
  const Value* patch_values_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
