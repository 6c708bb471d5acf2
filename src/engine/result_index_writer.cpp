#include "engine/result_index_writer.h"

#include "engine/result_index.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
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
    add_index_piece(pieces.subspan(first, std::min(kMaxEntriesPerSegment, pieces.size() - first)), writer);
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
