#pragma once

#include <numeric>

#include "refine/bitmap.h"
#include "refine/sweep/delta_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Computes a linear function of the targets of rows. It takes prefix sums over the patches, so that no
/// branch depends on the number of patches of a row.
class RowSummer {
 public:
  using Sum = std::uint64_t;  ///< Wraps around.

  /// Returns the sums of the rows of the chunk so far. Requires the parts of a chunk in ascending order.
  template <typename Value>
  std::span<const Sum> sum_part(const DeltaRows& rows, std::span<const Sum> coefficients,
                                const Value* values) {
    sums_.resize(1 + rows.first_row + rows.references.size());
    if (rows.first_row == 0)
      sums_[0] = std::accumulate(coefficients.begin(), coefficients.end(), Sum{}) * values[0];
    resolve_removals(rows, coefficients, values);
    for (std::size_t row = 0, patch = 0; row < rows.references.size(); row += kBatchRowCount)
      patch += sum_batch(rows, row, patch, values);
    return std::span<const Sum>(sums_).subspan(1);
  }

 private:
  static constexpr std::size_t kBatchRowCount = 256;  ///< Its prefix sums fit the first-level cache.

  /// Smaller than its product, so that the removals of a part fit the second-level cache.
  template <typename Value>
  struct Removal {
    Value value;
    std::uint32_t set;
  };

  template <typename Value>
  void resolve_removals(const DeltaRows& rows, std::span<const Sum> coefficients, const Value* values) {
    weights_.assign(rows.sets.size(), 0);
    for (std::size_t set = 0; set < rows.sets.size(); ++set) {
      for_each_bit(rows.sets[set].mask, rows.sets[set].first_symbol,
                   [&](std::size_t symbol) { weights_[set] += coefficients[symbol]; });
    }
    removals_.resize(rows.removed_targets.size() * sizeof(Removal<Value>));
    auto* removals = reinterpret_cast<Removal<Value>*>(removals_.data());
    for (std::size_t removal = 0; removal < rows.removed_targets.size(); ++removal) {
      prefetch_element(values, rows.removed_targets, removal);
      removals[removal] = {values[rows.removed_targets[removal]], rows.removed_sets[removal]};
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
    const auto* removals = reinterpret_cast<const Removal<Value>*>(removals_.data());
    const Sum* weights = weights_.data();
    const std::uint16_t* removal_indexes = rows.removals.data();
    const std::span targets = rows.targets;
    Sum* prefixes = prefixes_.data();
    Sum total = prefixes[0] = 0;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < patch_count; ++index) {
      const std::size_t patch = first_patch + index;
      prefetch_element(values, targets, patch);
      const Removal<Value> removal = removals[removal_indexes[patch]];
      prefixes[index + 1] = total += weights[removal.set] * (Sum{values[targets[patch]]} - removal.value);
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
  Bytes removals_;       ///< An array of Removal.
  Buffer<Sum> prefixes_;
  Buffer<Sum> sums_;  ///< Of the base row, and then by row.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
