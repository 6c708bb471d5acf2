// What sorting saves, estimated from a sample of the rows. See docs/reference/numbering.md.
#pragma once

#include "rows/packed_rows.h"
#include "rows/renumbering_costs.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Sums over the packed pieces of a sample in the user's numbering.
struct PackedSize {
  void add_piece(const PackedRows& rows);
  PackedSize operator+(const PackedSize& other) const {
    return {row_count + other.row_count, patch_count + other.patch_count, line_count + other.line_count};
  }

  std::uint64_t row_count = 0;
  std::uint64_t patch_count = 0;
  /// The cache lines of a per-state array that the targets of each piece touch.
  std::uint64_t line_count = 0;
};

/// Sums over the pieces of a sorted sample.
struct SortedSize {
  /// Packs the `rows` at `indexes`, and a sparser sample of them.
  void add_piece(const DenseRows& rows, std::span<const RowOffset> indexes);
  SortedSize operator+(const SortedSize& other) const {
    return {patch_count + other.patch_count, sparse_patch_count + other.sparse_patch_count};
  }

  /// Returns the patches that these rows are expected to have among kSampleSpacing times as many.
  std::uint64_t extrapolate_patch_count() const;

  std::uint64_t patch_count = 0;
  std::uint64_t sparse_patch_count = 0;
};

/// Returns the patches that the `rows` at `indexes` would have if each had only the neighbors of a sample of
/// one in `spacing`. Requires at least one index.
std::uint64_t count_sparse_patches(const DenseRows& rows, std::span<const RowOffset> indexes,
                                   std::size_t spacing);

/// Returns the work that sorting saves the refinement, in the unit of renumbering_costs.h, for each row.
double estimate_sorting_gain(const PackedSize& unsorted, std::uint64_t sorted_patch_count);

/// Whether renumbering saves at least the work that it costs.
bool is_renumbering_profitable(const PackedSize& unsorted, std::uint64_t sorted_patch_count,
                               std::uint32_t symbol_count);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
