// Highway's per-target include guard.
#if defined(DFAMIN_VERIFY_ROW_EXPANDER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_VERIFY_ROW_EXPANDER_INL_H
#undef DFAMIN_VERIFY_ROW_EXPANDER_INL_H
#else
#define DFAMIN_VERIFY_ROW_EXPANDER_INL_H
#endif

#include "verify/kernels/lanes-inl.h"
#include "verify/kernels/row_walk.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// Each level of a RowWalk has at most half the rows of the one before.
constexpr std::size_t kLevelCount = std::numeric_limits<std::uint16_t>::digits + 1;

/// Expands rows, with `patch_values` in place of their patch targets. A local instance stays in registers.
template <typename Value>
class RowExpander {
 public:
  RowExpander(const RowWalk& walk, const Value* patch_values)
      : symbol_count_(walk.get_rows().symbol_count),
        symbols_(walk.get_rows().patch_symbols.data()),
        sets_(walk.get_rows().symbol_sets.data()),
        patch_values_(patch_values) {}

  /// `step` is an element of RowWalk::get_steps. `reference` is the expanded reference of its row, or any row
  /// if it has none, and may be `values`. Accesses up to kRowPadding elements after both.
  ///
  /// Calls `visit_change(symbol, old_value, value)` for some differences from `reference`, and returns
  /// whether those were all.
  HWY_INLINE bool expand_row(const WalkStep& step, const Value* reference, Value* values,
                             auto visit_change) const {
    const std::size_t later_patch = (&step)[RowWalk::kPrefetchStepCount].first_patch;
    __builtin_prefetch(symbols_ + later_patch);
    __builtin_prefetch(patch_values_ + later_patch);
    std::size_t patch = step.first_patch;
    const std::size_t end_patch = patch + step.patch_count;
    if (step.patch_count == symbol_count_) {
      copy_row(patch_values_ + patch, values);
      return false;
    }
    for (std::size_t symbol = 0; symbol < symbol_count_; symbol += simd::Lanes(kTag))
      simd::StoreU(simd::LoadU(kTag, reference + symbol), kTag, values + symbol);
    bool has_only_single_symbols = true;
    for (; patch < end_patch; ++patch) {
      const Value value = patch_values_[patch];
      if (const std::size_t symbol = symbols_[patch]; symbol >= symbol_count_) [[unlikely]] {
        const SymbolSet set = sets_[symbol - symbol_count_];
        assign_lanes(set.mask, symbol_count_ - set.first_symbol, value, values + set.first_symbol);
        has_only_single_symbols = false;
      } else {
        visit_change(symbol, std::exchange(values[symbol], value), value);
      }
    }
    return has_only_single_symbols;
  }

  HWY_INLINE void copy_row(const Value* source, Value* values) const {
    std::copy_n(source, symbol_count_, values);
  }

 private:
  static constexpr auto kTag = kValueTag<Value>;

  std::size_t symbol_count_;
  const std::uint16_t* symbols_;
  const SymbolSet* sets_;
  const Value* patch_values_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
