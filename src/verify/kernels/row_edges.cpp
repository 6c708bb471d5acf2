#include "verify/kernels/row_edges.h"

#include "verify/kernels/expanded_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// `kIsNarrow` means that one SymbolMask covers a row.
template <bool kIsNarrow>
RowEdge* RowEdges::append_row(const PackedRows& rows, std::size_t row, RowEdge* end) const {
  std::array<SymbolMask, kIsNarrow ? 1 : kMaxSymbolCount / kSymbolsPerMask> patched;
  const auto get_patched = [&](std::size_t first_symbol) -> SymbolMask& {
    return patched[kIsNarrow ? 0 : first_symbol / kSymbolsPerMask];
  };
  std::fill(patched.data(), &get_patched(rows.symbol_count - 1) + 1, 0);
  const std::uint32_t end_patch = rows.patch_offsets[row + 1];
  for (std::uint32_t patch = rows.patch_offsets[row]; patch < end_patch; ++patch) {
    const SymbolSet set = sets_[rows.patch_symbols[patch]];
    get_patched(set.first_symbol) |= set.mask;
    *end++ = {set.mask, narrow_cast(set.first_symbol), patch};
  }
  if (rows.references[row] == row) return end;
  for (RowEdge edge : get_edges(rows.references[row])) {
    edge.mask &= ~get_patched(edge.first_symbol);
    *end = edge;
    end += static_cast<int>(edge.mask != 0);
  }
  return end;
}

bool RowEdges::list_edges(const PackedRows& rows, std::size_t max_mean_count) {
  constexpr std::size_t kSlackRowCount = 64;
  if (rows.patch_targets.size() > max_mean_count * rows.get_row_count()) return false;
  decode_patch_symbols(rows, sets_);
  offsets_.resize(rows.get_row_count() + 1);
  std::size_t count = offsets_[0] = 0;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    if (count > max_mean_count * (row + kSlackRowCount)) return false;
    if (edges_.size() <= count + rows.symbol_count) edges_.resize(2 * (count + rows.symbol_count));
    const RowEdge* end = rows.symbol_count <= kSymbolsPerMask ? append_row<true>(rows, row, &edges_[count])
                                                              : append_row<false>(rows, row, &edges_[count]);
    offsets_[row + 1] = narrow_cast(count = end - edges_.data());
  }
  return true;
}

namespace {

template <typename Value>
void spread_values(const PackedRows& rows, std::span<const Value> row_values,
                   std::span<Value> patch_values) {  // Patch counts are unpredictable, so each row writes
                                                     // whole groups, and later rows overwrite the excess.
  constexpr std::size_t kGroupSize = 16;
  for (std::size_t row = 0; row < row_values.size(); ++row) {
    const Value value = row_values[row];
    const std::size_t end = rows.patch_offsets[row + 1];
    std::size_t patch = rows.patch_offsets[row];
    if (end + kGroupSize > patch_values.size()) {
      std::fill(patch_values.data() + patch, patch_values.data() + end, value);
      continue;
    }
    do {
      std::fill_n(&patch_values[patch], kGroupSize, value);
      patch += kGroupSize;
    } while (patch < end);
  }
}

}  // namespace

void spread_row_values(const PackedRows& rows, std::span<const std::uint32_t> row_values,
                       std::span<std::uint32_t> patch_values) {
  spread_values(rows, row_values, patch_values);
}

void find_patch_minimums(const PackedRows& rows, std::span<const SearchDepth> row_values,
                         std::span<SearchDepth> patch_values) {
  spread_values(rows, row_values, patch_values);
  // A row can lower an inherited patch only if its value is below that of its reference.
  Buffer<std::uint32_t> table;
  for (std::size_t row = 0; row < row_values.size(); ++row) {
    const SearchDepth value = row_values[row];
    if (value >= row_values[rows.references[row]]) continue;
    if (table.empty()) expand_patch_indexes(rows, table);
    const std::size_t row_size = 1 + rows.symbol_count;
    for (const std::uint32_t patch : std::span(table).subspan(row * row_size + 1, rows.symbol_count))
      patch_values[patch] = std::min(patch_values[patch], value);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
