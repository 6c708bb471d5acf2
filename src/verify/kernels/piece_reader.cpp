#include "verify/kernels/piece_reader.h"

#include "automaton/row_codec.h"
#include "verify/failure_propagation.h"

namespace dfamin::verify {
namespace {

constexpr std::size_t kReadAheadBytes = 32 << 20;

/// Returns how many of `pieces` start in their first `byte_count` bytes.
std::size_t count_leading_pieces(std::span<const LocalPiece> pieces, std::size_t byte_count) {
  std::size_t count = 0;
  for (std::size_t bytes = 0; count < pieces.size() && bytes < byte_count; ++count)
    bytes += pieces[count].location.range.size;
  return count;
}

std::size_t get_memory_size(const PackedRows& rows) {
  const auto sum_sizes = [](const auto&... arrays) { return (std::span(arrays).size_bytes() + ...); };
  return sum_sizes(rows.labels, rows.references, rows.patch_offsets, rows.patch_targets, rows.patch_symbols,
                   rows.symbol_sets);
}

std::size_t load_pieces(SegmentStore& store, std::span<LocalPiece> pieces) {
  const auto is_missing = [](const LocalPiece& piece) {
    return piece.encoded.bytes.empty() && !piece.decoded;
  };
  std::vector<SegmentRange> ranges;
  for (LocalPiece& piece : pieces) {
    if (is_missing(piece) && piece.spilled) piece.encoded = share_bytes(piece.spilled->read_bytes());
    if (is_missing(piece)) ranges.push_back(piece.location.range);
  }
  std::vector<SharedBytes> contents = store.read_ranges(ranges);
  auto content = contents.begin();
  for (LocalPiece& piece : pieces) {
    if (is_missing(piece)) piece.encoded = std::move(*content++);
  }
  return pieces.size();
}

}  // namespace

std::vector<LocalPiece> match_input_pieces(const Shard& shard, std::span<const PieceLocation> found) {
  require_chunk_coverage(shard, found);
  std::vector<LocalPiece> pieces;
  for (const PieceLocation& piece : found)
    pieces.push_back({piece, shard.placement.locate_state(piece.first_state).index});
  return pieces;
}

std::vector<LocalPiece> adopt_input_pieces(const Shard& shard, std::vector<LoadedPiece> loaded) {
  std::vector<PieceLocation> locations;
  for (const LoadedPiece& piece : loaded) {
    if (!piece.is_intact())
      fail_check("the input piece at state {} has changed since it was loaded", piece.first_state);
    locations.push_back({piece.first_state, piece.row_count, {.size = piece.get_size()}});
  }
  std::vector<LocalPiece> pieces = match_input_pieces(shard, locations);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    pieces[index].encoded = std::move(loaded[index].encoded);
    pieces[index].spilled = std::move(loaded[index].spilled);
  }
  return pieces;
}

PieceReader::PieceReader(const Shard& shard, std::span<LocalPiece> pieces, std::size_t retained_bytes)
    : shard_(shard), pieces_(pieces), retained_bytes_(retained_bytes) {
  start_read_ahead(pieces);
}

StateId PieceReader::get_next_state(std::size_t byte_count) const {
  const std::size_t count = count_leading_pieces(pieces_, byte_count);
  return count == pieces_.size() ? kNoState : pieces_[count].location.first_state;
}

void PieceReader::start_read_ahead(std::span<LocalPiece> pieces) {
  if (pieces.empty()) return;
  next_read_ =
      std::async(shard_.profile.compresses_segments ? std::launch::async : std::launch::deferred, load_pieces,
                 std::ref(shard_.store), pieces.first(count_leading_pieces(pieces, kReadAheadBytes)));
}

SharedBytes PieceReader::read_piece() {
  if (ready_count_ == 0) {
    ready_count_ = next_read_.get();
    start_read_ahead(pieces_.subspan(ready_count_));
  }
  --ready_count_;
  return std::exchange(std::exchange(pieces_, pieces_.subspan(1)).front().encoded, {});
}

DecodedPiece PieceReader::read_rows(const Shape& shape) {
  LocalPiece& piece = pieces_.front();
  const Chunk range = piece.get_range();
  const SharedBytes encoded = read_piece();
  if (piece.decoded) return {range, piece.decoded};
  const auto decoded = std::make_shared<PackedRows>();
  PackedRows& rows = *decoded;
  decode_rows(encoded.bytes, shape.symbol_count, rows);
  if (rows.get_row_count() != range.state_count) {
    fail_check("piece at state {} has {} rows, expected {}", range.first_state, rows.get_row_count(),
               range.state_count);
  }
  StateId max_target = 0;
  for (const StateId target : rows.patch_targets) max_target = std::max(max_target, target);
  if (max_target >= shape.state_count) {
    fail_check("piece at state {} has target {}, expected less than state_count {}", range.first_state,
               max_target, shape.state_count);
  }
  retained_bytes_ -= std::min(retained_bytes_, get_memory_size(rows));
  if (retained_bytes_ > 0) piece.decoded = decoded;
  return {range, decoded};
}

}  // namespace dfamin::verify
