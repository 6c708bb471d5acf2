#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Buffer<std::uint16_t> list_rows_in_preorder(std::span<const std::uint16_t> references) {
  Buffer<std::uint16_t> subtree_sizes(references.size(), 1);
  for (std::size_t row = references.size(); row-- > 0;) {
    if (references[row] != row) subtree_sizes[references[row]] += subtree_sizes[row];
  }
  Buffer<std::uint16_t> order(references.size());
  Buffer<std::uint16_t> child_positions(references.size());
  std::uint16_t root_position = 0;
  for (std::size_t row = 0; row < references.size(); ++row) {
    std::uint16_t& position = references[row] == row ? root_position : child_positions[references[row]];
    order[position] = row;
    child_positions[row] = position + 1;
    position += subtree_sizes[row];
  }
  return order;
}

void list_symbol_sets(const PackedRows& rows, Buffer<SymbolSet>& sets) {
  sets.resize(rows.symbol_count);
  for (std::size_t symbol = 0; symbol < sets.size(); ++symbol) {
    const std::size_t bit = symbol % kSymbolsPerMask;
    sets[symbol] = {SymbolMask{1} << bit, symbol - bit};
  }
  sets.append(rows.symbol_sets);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
