#include "verify/kernels/target_hashes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

Buffer<Birth> find_birth_limits(const PackedRows& rows, const SubblockList& subblocks) {
  Buffer<Birth> limits(rows.get_row_count(), kNoBirthLimit);
  for (const Subblock& subblock : subblocks.list) {
    const Birth limit = subblock.round == 0 ? kNoBirthLimit : get_birth(subblock.round) - 2;
    limits[subblock.row] = std::min(limits[subblock.row], limit);
  }
  // A patch is visible at most in its row and in the rows that refer to that, directly or not.
  for (std::size_t row = limits.size(); row-- > 0;)
    limits[rows.references[row]] = std::min(limits[rows.references[row]], limits[row]);
  return limits;
}

void TargetHasher::hash_edges(const SignaturePiece& piece, HashConsumer consume) {
  // The ancestors of a window should fit the first-level cache.
  constexpr std::size_t kWindowRowCount = 128;
  constexpr std::size_t kPrefetchLevelCount = 3;
  const auto& [rows, targets, subblocks] = piece;
  Buffer<std::uint32_t> scratch;
  Buffer<HashedSubblock> hashed_subblocks;
  for (std::size_t first = 0; first < rows.get_row_count(); first += kWindowRowCount) {
    const std::size_t end = std::min(first + kWindowRowCount, rows.get_row_count());
    scratch.clear();
    scratch.append(targets.node_indexes.first(rows.patch_offsets[end]).subspan(rows.patch_offsets[first]));
    prefetch_ancestors(targets.nodes, scratch, kPrefetchLevelCount);
    hashed_subblocks.clear();
    for (std::size_t index = subblocks.offsets[first]; index < subblocks.offsets[end]; ++index) {
      const Subblock subblock = subblocks.list[index];
      if (subblock.round == 0) continue;
      TargetHashes hashes{};
      for (const RowEdge& edge : edges_.get_edges(subblock.row)) {
        coefficients_.add_terms({edge.mask, edge.first_symbol}, targets.nodes.data(),
                                targets.node_indexes[edge.patch], subblock.round, hashes);
      }
      hashed_subblocks.push_back({index, hashes});
    }
    consume(hashed_subblocks);
  }
}

void TargetHasher::hash_subblocks(const SignaturePiece& piece, HashConsumer consume,
                                  std::size_t max_mean_edge_count) {
  Buffer<HashedSubblock> of_round_zero;
  for (std::size_t index = 0; index < piece.subblocks.list.size(); ++index) {
    if (piece.subblocks.list[index].round == 0) of_round_zero.push_back({index, {}});
  }
  consume(of_round_zero);
  if (of_round_zero.size() == piece.subblocks.list.size()) return;
  if (edges_.list_edges(piece.rows, max_mean_edge_count)) {
    hash_edges(piece, consume);
  } else {
    hash_dense_rows(piece, consume);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
