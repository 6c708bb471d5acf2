#include "verify/kernels/digit_sums.h"

#include <numeric>

#include "verify/kernels/expanded_rows.h"

namespace dfamin::verify {
namespace {

using Lanes [[gnu::vector_size(sizeof(Trace))]] = TraceWord;

/// Moves symbols from a target with `old_trace` to one with `new_trace`. `coefficient` is the sum of theirs.
void replace_target(DigitSums& sums, DigitSum coefficient, const Trace& old_trace, const Trace& new_trace) {
  auto old_words = std::bit_cast<Lanes>(old_trace);
  auto new_words = std::bit_cast<Lanes>(new_trace);
#pragma GCC unroll 8
  for (std::uint32_t round = kHashRoundsPerPass; round-- > 0;
       old_words >>= kDigitBits, new_words >>= kDigitBits) {
    const Lanes term = ((new_words & kDigitMask) - (old_words & kDigitMask)) * coefficient;
    sums[round] = std::bit_cast<Trace>(std::bit_cast<Lanes>(sums[round]) + term);
  }
}

}  // namespace

DigitSummer::DigitSummer(std::uint64_t seed, std::uint32_t symbol_count) {
  for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol)
    coefficients_.push_back(get_digit_coefficient(seed, symbol));
}

// The sums are linear, so a row starts from those of its reference, and replaces the targets that it patches.
std::span<const DigitSums> DigitSummer::sum_digits(const PackedRows& rows,
                                                   std::span<const Trace> patch_traces) {
  decode_patch_symbols(rows, sets_);
  patch_indexes_.resize(patch_traces.size());
  std::iota(patch_indexes_.begin(), patch_indexes_.end(), 0);
  expand_table(rows, patch_indexes_, row_patches_);
  sums_.resize(rows.get_row_count());
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    const std::size_t reference = rows.references[row];
    const std::uint32_t* old_patches = &row_patches_[reference * (1 + rows.symbol_count) + 1];
    DigitSums sums = reference == row ? DigitSums{} : sums_[reference];
    for (std::uint32_t patch = rows.patch_offsets[row]; patch < rows.patch_offsets[row + 1]; ++patch) {
      const SymbolSet& set = sets_[rows.patch_symbols[patch]];
      for (SymbolMask mask = set.mask; mask != 0;) {
        const auto get_symbol = [&] { return set.first_symbol + std::countr_zero(mask); };
        const StateId old_patch = old_patches[get_symbol()];
        DigitSum coefficient = 0;
        for (; mask != 0 && old_patches[get_symbol()] == old_patch; mask &= mask - 1)
          coefficient += coefficients_[get_symbol()];
        replace_target(sums, coefficient, reference == row ? Trace{} : patch_traces[old_patch],
                       patch_traces[patch]);
      }
    }
    sums_[row] = sums;
  }
  return sums_;
}

}  // namespace dfamin::verify
