#include "verify/kernels/digit_sums.h"

#include "verify/kernels/expanded_rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/digit_sums.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

using Words [[gnu::vector_size(sizeof(Trace))]] = TraceWord;
/// Two consecutive rounds of all passes.
using RoundPair [[gnu::vector_size(2 * sizeof(Trace))]] = TraceWord;
constexpr std::size_t kPairCount = kHashRoundsPerPass / 2;

/// Moves symbols from a target with `old_trace` to one with `new_trace`. `coefficient` is the sum of theirs.
HWY_INLINE void replace_target(RoundPair* sums, DigitSum coefficient, const Trace& old_trace,
                               const Trace& new_trace) {
  // Each 4-bit field gets the difference of two digits, plus kBias.
  constexpr TraceWord kBias = 4;
  constexpr TraceWord kFields = 0x1111;
  constexpr TraceWord kLowDigits = kDigitMask * kFields;
  constexpr TraceWord kBiases = kBias * kFields;
  const auto old_words = std::bit_cast<Words>(old_trace);
  const auto new_words = std::bit_cast<Words>(new_trace);
  const Words even =
      (new_words >> kDigitBits & kLowDigits) + kBiases - (old_words >> kDigitBits & kLowDigits);
  const Words odd = (new_words & kLowDigits) + kBiases - (old_words & kLowDigits);
  const RoundPair fields =
      __builtin_shufflevector(even, odd, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
#pragma GCC unroll 4
  for (std::size_t pair = 0; pair < kPairCount; ++pair)
    sums[pair] += ((fields >> 4 * (kPairCount - 1 - pair) & 0xF) - kBias) * coefficient;
}

// The sums are linear, so a row starts from those of its reference, and replaces the targets that it patches.
void sum_row_digits(const PackedRows& rows, const SymbolSet* sets, const std::uint32_t* row_patches,
                    const Trace* patch_traces, const DigitSum* coefficients, DigitSums* row_sums) {
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    const std::size_t reference = rows.references[row];
    const std::uint32_t* old_patches = &row_patches[reference * (1 + rows.symbol_count) + 1];
    std::array<RoundPair, kPairCount> sums{};
    for (std::size_t pair = 0; reference != row && pair < kPairCount; ++pair)
      std::memcpy(&sums[pair], &row_sums[reference][2 * pair], sizeof(RoundPair));
    for (std::uint32_t patch = rows.patch_offsets[row]; patch < rows.patch_offsets[row + 1]; ++patch) {
      const SymbolSet& set = sets[rows.patch_symbols[patch]];
      for (SymbolMask mask = set.mask; mask != 0;) {
        const auto get_symbol = [&] { return set.first_symbol + std::countr_zero(mask); };
        const std::uint32_t old_patch = old_patches[get_symbol()];
        DigitSum coefficient = 0;
        for (; mask != 0 && old_patches[get_symbol()] == old_patch; mask &= mask - 1)
          coefficient += coefficients[get_symbol()];
        replace_target(sums.data(), coefficient, reference == row ? Trace{} : patch_traces[old_patch],
                       patch_traces[patch]);
      }
    }
    for (std::size_t pair = 0; pair < kPairCount; ++pair)
      std::memcpy(&row_sums[row][2 * pair], &sums[pair], sizeof(RoundPair));
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(sum_row_digits);

DigitSummer::DigitSummer(std::uint64_t seed, std::uint32_t symbol_count) {
  for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol)
    coefficients_.push_back(get_digit_coefficient(seed, symbol));
}

std::span<const DigitSums> DigitSummer::sum_digits(const PackedRows& rows,
                                                   std::span<const Trace> patch_traces) {
  decode_patch_symbols(rows, sets_);
  expand_patch_indexes(rows, row_patches_);
  sums_.resize(rows.get_row_count());
  HWY_DYNAMIC_DISPATCH(sum_row_digits)
  (rows, sets_.data(), row_patches_.data(), patch_traces.data(), coefficients_.data(), sums_.data());
  return sums_;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
