#pragma once

#include <numeric>

#include "refine/bitmap.h"
#include "refine/sweep/delta_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Computes a linear function of the targets of rows. It takes prefix sums over the patches, so that no
/// branch depends on the number of patches of a row.
template <typename Sum>
class RowSummer {
 public:
  /// Returns the sums of the rows of the chunk so far. Requires the parts of a chunk in ascending order.
  template <typename Value>
  std::span<const Sum> sum_part(const DeltaRows& rows, std::span<const Sum> coefficients,
                                const Value* values) {
    sums_.resize(1 + rows.first_row + rows.references.size());
    if (rows.first_row == 0)
      sums_[0] = std::accumulate(coefficients.begin(), coefficients.end(), Sum{}) * values[0];
    compute_terms(rows, coefficients, values);
    for (std::size_t row = 0, patch = 0; row < rows.references.size(); row += kBatchRowCount)
      patch += sum_batch(rows, row, patch, values);
    return std::span<const Sum>(sums_).subspan(1);
  }

 private:
  static constexpr std::size_t kBatchRowCount = 256;  ///< Its prefix sums fit the first-level cache.

  struct Term {
    Sum weight;
    Sum removed;
  };

  template <typename Value>
  void compute_terms(const DeltaRows& rows, std::span<const Sum> coefficients, const Value* values) {
    weights_.assign(rows.sets.size(), 0);
    for (std::size_t set = 0; set < rows.sets.size(); ++set) {
      for_each_bit(rows.sets[set].mask, rows.sets[set].first_symbol,
                   [&](std::size_t symbol) { weights_[set] += coefficients[symbol]; });
    }
    terms_.resize(rows.removed_targets.size());
    for (std::size_t removal = 0; removal < rows.removed_targets.size(); ++removal) {
      const Sum weight = weights_[rows.removed_sets[removal]];
      terms_[removal] = {weight, weight * values[rows.removed_targets[removal]]};
    }
  }

  /// Returns the number of patches of the batch.
  template <typename Value>
  std::size_t sum_batch(const DeltaRows& rows, std::size_t first_row, std::size_t first_patch,
                        const Value* values) {
    const std::span patch_counts =
        rows.patch_counts.subspan(first_row, std::min(kBatchRowCount, rows.patch_counts.size() - first_row));
    const std::size_t patch_count = std::accumulate(patch_counts.begin(), patch_counts.end(), 0U);
    prefixes_.resize(patch_count + 1);
    const Term* terms = terms_.data();
    const std::uint16_t* removals = rows.removals.data() + first_patch;
    const Slot* targets = rows.targets.data() + first_patch;
    Sum* prefixes = prefixes_.data();
    Sum total = prefixes[0] = 0;
#pragma GCC unroll 4
    for (std::size_t patch = 0; patch < patch_count; ++patch) {
      const Term& term = terms[removals[patch]];
      prefixes[patch + 1] = total += term.weight * values[targets[patch]] - term.removed;
    }
    const std::uint16_t* references = rows.references.data() + first_row;
    const Sum* all_sums = sums_.data();
    Sum* sums = sums_.data() + 1 + rows.first_row + first_row;
    const std::size_t row_count = patch_counts.size();
#pragma GCC unroll 4
    for (std::size_t row = 0; row < row_count; ++row) {
      const Sum previous = *prefixes;
      prefixes += patch_counts[row];
      sums[row] = all_sums[references[row]] + (*prefixes - previous);
    }
    return patch_count;
  }

  Buffer<Sum> weights_;  ///< By set.
  Buffer<Term> terms_;   ///< By removal.
  Buffer<Sum> prefixes_;
  Buffer<Sum> sums_;  ///< Of the base row, and then by row.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
