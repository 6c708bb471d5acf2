// Views of packed rows that take less work than their dense form.
#pragma once

#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The transitions that a row has from one patch, which is its own or inherited.
struct RowEdge {
  SymbolMask mask;  ///< Not empty.
  std::uint32_t first_symbol;
  std::uint32_t patch;
};

/// The edges of each row of a piece. Those of one row partition the symbols.
class RowEdges {
 public:
  /// Lists the edges of `rows`. Gives up and returns false as soon as the mean per row is clearly above
  /// `max_mean_count`.
  bool list_edges(const PackedRows& rows, std::size_t max_mean_count = kMaxSymbolCount);

  std::span<const RowEdge> get_edges(std::size_t row) const {
    return {edges_.data() + offsets_[row], edges_.data() + offsets_[row + 1]};
  }

 private:
  template <bool kIsNarrow>
  RowEdge* append_row(const PackedRows& rows, std::size_t row, RowEdge* end) const;

  Buffer<SymbolSet> sets_;
  Buffer<std::uint32_t> offsets_;
  Buffer<RowEdge> edges_;
};

/// Sets each patch's element of `patch_values` to the lowest of `row_values` among the rows that contain it.
void find_patch_minimums(const PackedRows& rows, std::span<const SearchDepth> row_values,
                         std::span<SearchDepth> patch_values);

/// Sets each patch's element of `patch_values` to its row's element of `row_values`.
void spread_row_values(const PackedRows& rows, std::span<const std::uint32_t> row_values,
                       std::span<std::uint32_t> patch_values);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
