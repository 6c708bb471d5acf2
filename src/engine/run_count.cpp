#include "engine/run_count.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "automaton/renumbering.h"
#include "base/hash.h"
#include "refine/index/edge_runs.h"
#include "rows/renumbering_costs.h"
#include "rows/row_set.h"
#include "rows/sorting_gain.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kMaxSampledRowCount = 4096;

bool is_incompressible(const Piece& piece, const Shape& shape) {
  constexpr std::size_t kMinTransitionBytes = 3;
  return piece.encoded.bytes.size() >= kMinTransitionBytes * piece.row_count * shape.symbol_count;
}

/// The index numbers a limited number of symbol sets. A run of any other takes an entry for each symbol.
std::uint64_t count_entries(const PackedRows& packed) {
  // A piece with more sets than this has random ones, which exhaust any limit.
  constexpr std::uint32_t kMaxSetCountPerPiece = 1024;
  boost::unordered_flat_set<std::pair<SymbolMask, std::uint16_t>> sets;
  DenseRows rows;
  unpack_rows(packed, rows);
  std::uint64_t run_count = 0;
  std::uint64_t symbol_count = 0;
  find_edge_runs(rows, list_rows_in_preorder(packed.references), [&](std::span<const EdgeRun> runs) {
    run_count += runs.size();
    for (const EdgeRun& run : runs) {
      symbol_count += std::popcount(run.mask);
      if (!std::has_single_bit(run.mask) && sets.size() <= kMaxSetCountPerPiece)
        sets.emplace(run.mask, run.first_symbol);
    }
  });
  return sets.size() <= kMaxSetCountPerPiece ? run_count : symbol_count;
}

/// Estimates count_entries from the first rows of `packed`, by their entries for each patch.
std::uint64_t estimate_entry_count(PackedRows packed) {
  const std::uint64_t patch_count = packed.patch_offsets.back();
  const std::size_t row_count = std::min(packed.get_row_count(), kMaxSampledRowCount);
  packed.labels.resize(row_count);
  packed.references.resize(row_count);
  return count_entries(packed) * patch_count / packed.patch_offsets[row_count];
}

/// Estimates the sum of `count_in_piece` over the pieces of `segment` from a sample of them.
std::uint64_t estimate_piece_sum(ByteSpan segment, const auto& count_in_piece) {
  constexpr std::size_t kPiecesPerSample = 16;
  const std::vector<Piece> pieces = parse_segment({.bytes = segment});
  std::uint64_t sum = 0;
  for (std::size_t first = 0; first < pieces.size(); first += kPiecesPerSample) {
    const auto group = std::span(pieces).subspan(first, std::min(kPiecesPerSample, pieces.size() - first));
    std::uint64_t row_count = 0;
    for (const Piece& piece : group) row_count += piece.row_count;
    // The piece of a random row, because a short piece has more runs for each row.
    const std::uint64_t position = group[0].first_state + mix_bits(group[0].first_state) % row_count;
    const Piece& sample = *std::prev(std::ranges::upper_bound(group, position, {}, &Piece::first_state));
    sum += count_in_piece(sample) * row_count / sample.row_count;
  }
  return sum;
}

}  // namespace

std::uint64_t estimate_run_count(ByteSpan segment, const Shape& shape) {
  RowSetCodec codec = RowSetCodec::make_trusting(shape);
  return estimate_piece_sum(segment, [&](const Piece& piece) {
    // Such a piece has an entry for almost every transition, and a segment has too few to sample them.
    if (piece.row_count > kMaxSampledRowCount && is_incompressible(piece, shape))
      return piece.row_count * shape.symbol_count;
    return estimate_entry_count(codec.decode_piece(piece).rows);
  });
}

std::uint64_t estimate_extra_patch_count(ByteSpan segment, const Shape& shape) {
  RowSetCodec codec = RowSetCodec::make_trusting(shape);
  return estimate_piece_sum(segment, [&](const Piece& piece) -> std::uint64_t {
    if (!is_permuted_piece(piece.encoded.bytes) &&
        (shape.state_count < kMinSortedStateCount || is_incompressible(piece, shape) ||
         piece.encoded.bytes.size() < kMinScatteredRowBytes * piece.row_count))
      return 0;
    const PackedRowSet& packed = codec.decode_piece(piece);
    const std::uint64_t patch_count = packed.rows.patch_targets.size();
    const std::uint64_t sparse_count =
        count_sparse_patches(codec.unpack_piece(packed).rows, list_indexes(piece.row_count), kSampleSpacing);
    return std::max(sparse_count, patch_count) - patch_count;
  });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
