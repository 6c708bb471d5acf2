#include "verify/kernels/target_hashes.h"

namespace dfamin::verify {

void find_birth_limits(const PackedRows& rows, const SubBlockList& sub_blocks, std::span<Birth> limits) {
  // A patch is visible at most in its row and in the rows that refer to that, directly or not.
  Buffer<Birth> row_limits(rows.get_row_count(), get_birth(kMaxRound));
  for (std::size_t row = rows.get_row_count(); row-- > 0;) {
    Birth& limit = row_limits[row];
    if (sub_blocks.offsets[row] != sub_blocks.offsets[row + 1])
      limit = std::min(limit, get_birth(sub_blocks.list[sub_blocks.offsets[row]].round) - 2);
    row_limits[rows.references[row]] = std::min(row_limits[rows.references[row]], limit);
  }
  spread_row_values(rows, row_limits, limits);
}

void TargetHasher::hash_edges(const SignaturePiece& piece, HashConsumer consume) {
  // The ancestors of a window should fit the first-level cache.
  constexpr std::size_t kWindowRowCount = 128;
  constexpr std::size_t kPrefetchLevelCount = 3;
  const auto& [rows, targets, sub_blocks] = piece;
  Buffer<std::uint32_t> scratch;
  Buffer<HashedSubBlock> hashed_sub_blocks;
  for (std::size_t first = 0; first < rows.get_row_count(); first += kWindowRowCount) {
    const std::size_t end = std::min(first + kWindowRowCount, rows.get_row_count());
    scratch.clear();
    scratch.append(targets.node_indexes.first(rows.patch_offsets[end]).subspan(rows.patch_offsets[first]));
    prefetch_ancestors(targets.nodes, scratch, kPrefetchLevelCount);
    std::size_t index = sub_blocks.offsets[first];
    hashed_sub_blocks.resize(sub_blocks.offsets[end] - index);
    for (HashedSubBlock& hashed_sub_block : hashed_sub_blocks) {
      const SubBlock sub_block = sub_blocks.list[index];
      TargetHashes hashes{};
      for (const RowEdge& edge : edges_.get_edges(sub_block.row)) {
        weights_.add_terms({edge.mask, edge.first_symbol}, targets.nodes.data(),
                           targets.node_indexes[edge.patch], sub_block.round, hashes);
      }
      hashed_sub_block = {index++, hashes};
    }
    consume(hashed_sub_blocks);
  }
}

void TargetHasher::hash_sub_blocks(const SignaturePiece& piece, HashConsumer consume,
                                   std::size_t max_mean_edge_count) {
  if (edges_.list_edges(piece.rows, max_mean_edge_count)) {
    hash_edges(piece, consume);
  } else {
    hash_dense_rows(piece, consume);
  }
}

void SignatureHasher::hash_batch(const RowBatch& batch, Consumer consume) {
  const AncestorForest targets = ancestry_.fetch_ancestors(batch.patch_targets, [&] {
    Buffer<Birth> limits(batch.patch_targets.size());
    for (const RowPiece& piece : batch.pieces) {
      splits_.list_sub_blocks(piece.range, sub_blocks_);
      find_birth_limits(piece.rows, sub_blocks_, piece.select_patches(limits));
    }
    return limits;
  });
  for (const RowPiece& piece : batch.pieces) {
    splits_.list_sub_blocks(piece.range, sub_blocks_);
    hasher_.hash_sub_blocks(
        {piece.rows, {targets.nodes, piece.select_patches(targets.node_indexes)}, sub_blocks_},
        [&](std::span<const HashedSubBlock> hashed) { consume(piece, sub_blocks_, hashed); });
  }
}

}  // namespace dfamin::verify
