#include "verify/kernels/target_values.h"

#include <numeric>

#include "verify/kernels/expanded_rows.h"
#include "verify/kernels/row_edges.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

Buffer<std::uint64_t> fetch_symbol_values(const JumpValueLookup& values, const RowBatch& batch,
                                          std::span<const std::uint32_t> is_selected, std::uint32_t symbol) {
  Buffer<StateId> targets(is_selected.size());
  StateId* piece_targets = targets.data();
  Buffer<SymbolSet> sets;
  for (const RowPiece& piece : batch.pieces) {
    const PackedRows& rows = piece.rows;
    decode_patch_symbols(rows, sets);
    const SymbolSet symbol_set = sets[symbol];
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      StateId target = rows.references[row] == row ? 0 : piece_targets[rows.references[row]];
      for (std::uint32_t patch = rows.patch_offsets[row]; patch < rows.patch_offsets[row + 1]; ++patch) {
        const SymbolSet set = sets[rows.patch_symbols[patch]];
        if (set.first_symbol == symbol_set.first_symbol && (set.mask & symbol_set.mask) != 0)
          target = rows.patch_targets[patch];
      }
      piece_targets[row] = target;
    }
    piece_targets += rows.get_row_count();
  }
  // State 0 stands for the targets that no selected row needs.
  std::ranges::transform(is_selected, targets, targets.begin(), std::multiplies{});
  Buffer<std::uint64_t> results;
  values.query_states(targets)(0, targets.size(), results);
  return results;
}

Buffer<std::uint64_t> fetch_greatest_values(const JumpValueLookup& values, const RowBatch& batch,
                                            std::span<const std::uint32_t> is_selected) {
  Buffer<std::uint32_t> arguments(batch.targets.states.size());
  std::size_t first_row = 0;
  for (const RowPiece& piece : batch.pieces) {
    // A patch is visible at most in its row and in the rows that refer to that, directly or not.
    Buffer<std::uint32_t> is_visible(is_selected.subspan(first_row, piece.rows.get_row_count()));
    for (std::size_t row = is_visible.size(); row-- > 0;)
      is_visible[piece.rows.references[row]] |= is_visible[row];
    for (std::uint32_t& value : is_visible) value = value != 0 ? 0 : kUnselected;
    spread_row_values(piece.rows, is_visible, piece.select_patches(arguments));
    first_row += is_visible.size();
  }
  Buffer<std::uint64_t> patch_values;
  const auto gather = values.query_states(batch.targets, arguments, /*omits_unselected=*/true);

  Buffer<std::uint64_t> results;
  results.reserve(is_selected.size());
  RowEdges edges;
  Buffer<std::uint32_t> patches;  // The patch that each transition comes from.
  for (const RowPiece& piece : batch.pieces) {
    if (std::ranges::max(is_selected.subspan(results.size(), piece.rows.get_row_count())) == 0) {
      results.resize(results.size() + piece.rows.get_row_count());
      continue;
    }
    piece.gather_patches(gather, patch_values);
    // Listing an edge costs as much as reading about ten transitions.
    if (edges.list_edges(piece.rows, /*max_mean_count=*/1 + piece.rows.symbol_count / 10)) {
      for (std::size_t row = 0; row < piece.rows.get_row_count(); ++row) {
        std::uint64_t maximum = 0;
        for (const RowEdge& edge : edges.get_edges(row))
          maximum = std::max(maximum, patch_values[edge.patch]);
        results.push_back(maximum);
      }
      continue;
    }
    expand_patch_indexes(piece.rows, patches);
    for (std::size_t row = 0; row < piece.rows.get_row_count(); ++row) {
      const auto row_patches =
          std::span(patches).subspan(row * (1 + piece.rows.symbol_count) + 1,
                                     is_selected[results.size()] != 0 ? piece.rows.symbol_count : 0);
      results.push_back(std::transform_reduce(
          row_patches.begin(), row_patches.end(), std::uint64_t{0},
          [](std::uint64_t left, std::uint64_t right) { return std::max(left, right); },
          [&](std::uint32_t patch) { return patch_values[patch]; }));
    }
  }
  return results;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
