#include "engine/result_index_writer.h"

#include <deque>

#include "collective/collectives.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxEntriesPerSegment = 4096;

/// Collective. Gives some ranks the pieces of a range of states each, in ascending order.
Buffer<VerifiedPiece> sort_across_ranks(const RankEnvironment& environment, const VerifiedDataset& dataset) {
  if (dataset.item_count == 0) return {};
  const Rank rank_count = environment.communicator.get_rank_count();
  const std::uint64_t range_count = std::min<std::uint64_t>(
      environment.placement.get_chunk_count() / kMaxEntriesPerSegment + 1, rank_count);
  Outbox<VerifiedPiece> outbox(rank_count);
  for (const VerifiedPiece& piece : dataset.pieces) {
    const std::uint64_t range = piece.location.first_state * range_count / dataset.item_count;
    outbox.at(range * rank_count / range_count).push_back(piece);
  }
  Buffer<VerifiedPiece> sorted =
      concatenate_messages(exchange_records(environment.communicator, outbox).messages);
  std::ranges::sort(sorted, {}, [](const VerifiedPiece& piece) { return piece.location.first_state; });
  return sorted;
}

void start_index_writes(std::span<const VerifiedPiece> pieces, DatasetWriter& writer) {
  for (std::size_t first = 0; first < pieces.size(); first += kMaxEntriesPerSegment) {
    add_index_piece(pieces.subspan(first, std::min(kMaxEntriesPerSegment, pieces.size() - first)), writer);
  }
}

}  // namespace

std::vector<Dataset> write_result_indexes(const RankEnvironment& environment,
                                          std::span<const VerifiedDataset> datasets) {
  std::deque<DatasetWriter> writers;
  for (const VerifiedDataset& dataset : datasets)
    start_index_writes(sort_across_ranks(environment, dataset),
                       writers.emplace_back(environment.store, Retention::kResult));
  std::vector<Dataset> indexes;
  for (DatasetWriter& writer : writers) {
    const Buffer<DatasetSegment> segments =
        gather_records<DatasetSegment>(environment.communicator, writer.take_segments());
    indexes.emplace_back(segments.begin(), segments.end());
  }
  return indexes;
}

}  // namespace dfamin
