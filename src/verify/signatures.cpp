#include "verify/signatures.h"

namespace dfamin::verify {

void find_birth_limits(const PackedRows& rows, const PieceParts& parts, std::span<Birth> limits) {
  // A patch is visible at most in its row and in the rows that refer to that, directly or not.
  Buffer<Birth> row_limits(rows.get_row_count(), get_birth(kMaxRound));
  for (std::size_t row = rows.get_row_count(); row-- > 0;) {
    Birth& limit = row_limits[row];
    if (parts.offsets[row] != parts.offsets[row + 1])
      limit = std::min(limit, get_birth(parts.list[parts.offsets[row]].round) - 2);
    row_limits[rows.references[row]] = std::min(row_limits[rows.references[row]], limit);
  }
  spread_row_values(rows, row_limits, limits);
}

void TargetHasher::hash_edges(const SignaturePiece& piece, HashConsumer consume) {
  // The ancestors of a window should fit the first-level cache.
  constexpr std::size_t kWindowRowCount = 128;
  constexpr std::size_t kPrefetchLevelCount = 3;
  const auto& [rows, targets, parts] = piece;
  Buffer<std::uint32_t> scratch;
  Buffer<HashedPart> hashed_parts;
  for (std::size_t first = 0; first < rows.get_row_count(); first += kWindowRowCount) {
    const std::size_t end = std::min(first + kWindowRowCount, rows.get_row_count());
    scratch.clear();
    scratch.append(targets.node_indexes.first(rows.patch_offsets[end]).subspan(rows.patch_offsets[first]));
    prefetch_ancestors(targets.nodes, scratch, kPrefetchLevelCount);
    std::size_t index = parts.offsets[first];
    hashed_parts.resize(parts.offsets[end] - index);
    for (HashedPart& hashed_part : hashed_parts) {
      const SplitPart part = parts.list[index];
      TargetHashes hashes{};
      for (const RowEdge& edge : edges_.get_edges(part.row)) {
        weights_.add_terms({edge.mask, edge.first_symbol}, targets.nodes.data(),
                           targets.node_indexes[edge.patch], part.round, hashes);
      }
      hashed_part = {index++, hashes};
    }
    consume(hashed_parts);
  }
}

void TargetHasher::hash_parts(const SignaturePiece& piece, HashConsumer consume,
                              std::size_t max_mean_edge_count) {
  if (edges_.list_edges(piece.rows, max_mean_edge_count)) {
    hash_edges(piece, consume);
  } else {
    hash_dense_rows(piece, weights_, consume);
  }
}

}  // namespace dfamin::verify
