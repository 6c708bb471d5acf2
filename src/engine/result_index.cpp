#include "engine/result_index.h"

#include "base/record_codec.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxEntriesPerSegment = 4096;

/// Collective. Gives some ranks the pieces of a range of states each, in ascending order.
Buffer<VerifiedPiece> sort_across_ranks(const Shard& shard, std::span<const VerifiedPiece> pieces,
                                        StateId state_count) {
  const std::uint64_t range_count = std::min<std::uint64_t>(
      shard.placement.get_chunk_count() / kMaxEntriesPerSegment + 1, shard.rank_count);
  Outbox<VerifiedPiece> outbox(shard.rank_count);
  for (const VerifiedPiece& piece : pieces) {
    const std::uint64_t range = piece.location.first_state * range_count / state_count;
    outbox[range * shard.rank_count / range_count].push_back(piece);
  }
  Buffer<VerifiedPiece> sorted = concatenate_messages(exchange_records(shard.communicator, outbox).messages);
  std::ranges::sort(sorted, {}, [](const VerifiedPiece& piece) { return piece.location.first_state; });
  return sorted;
}

void start_index_writes(std::span<const VerifiedPiece> pieces, DatasetWriter& writer) {
  for (std::size_t first = 0; first < pieces.size(); first += kMaxEntriesPerSegment) {
    const auto entries = pieces.subspan(first, std::min(kMaxEntriesPerSegment, pieces.size() - first));
    const StateId first_state = entries.front().location.first_state;
    const PieceLocation& last = entries.back().location;
    writer.add_piece(first_state, last.first_state + last.row_count - first_state, encode_records(entries));
    writer.flush_segment();
  }
}

}  // namespace

void write_result_indexes(const Shard& shard, const VerifiedPieces& pieces, Checkpoint& checkpoint) {
  DatasetWriter row_writer(shard.store, Retention::kResult);
  DatasetWriter state_map_writer(shard.store, Retention::kResult);
  start_index_writes(sort_across_ranks(shard, pieces.rows, checkpoint.quotient.output.shape.state_count),
                     row_writer);
  start_index_writes(sort_across_ranks(shard, pieces.state_map, shard.shape.state_count), state_map_writer);
  collect_segments(shard, row_writer, checkpoint.row_index);
  collect_segments(shard, state_map_writer, checkpoint.state_map_index);
}

Buffer<VerifiedPiece> read_result_index(SegmentStore& store, std::span<const DatasetSegment> segments) {
  std::vector<SegmentRange> ranges;
  for (const DatasetSegment& segment : segments) ranges.push_back({segment.segment, 0, segment.segment.size});
  Buffer<VerifiedPiece> entries;
  for (const SharedBytes& content : store.read_ranges(ranges)) {
    for (const Piece& piece : parse_segment(content))
      entries.append(decode_records(piece.encoded.bytes).reinterpret_as<VerifiedPiece>());
  }
  return entries;
}

}  // namespace dfamin
