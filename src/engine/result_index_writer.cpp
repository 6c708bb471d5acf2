#include "engine/result_index_writer.h"

#include <deque>

#include "collective/collectives.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxEntriesPerSegment = 4096;

struct DatasetPiece {
  std::uint64_t dataset;
  VerifiedPiece piece;
};

/// Collective. Gives some ranks the pieces of a range of states of each dataset, in ascending order.
std::vector<Buffer<VerifiedPiece>> sort_across_ranks(const RankEnvironment& environment,
                                                     std::span<const VerifiedDataset> datasets) {
  const Rank rank_count = environment.communicator.get_rank_count();
  const std::uint64_t range_count = std::min<std::uint64_t>(
      environment.placement.get_chunk_count() / kMaxEntriesPerSegment + 1, rank_count);
  Outbox<DatasetPiece> outbox(rank_count);
  for (std::size_t dataset = 0; dataset < datasets.size(); ++dataset) {
    if (datasets[dataset].item_count == 0) continue;
    for (const VerifiedPiece& piece : datasets[dataset].pieces) {
      const std::uint64_t range = piece.location.first_state * range_count / datasets[dataset].item_count;
      outbox.at(range * rank_count / range_count).push_back({dataset, piece});
    }
  }
  std::vector<Buffer<VerifiedPiece>> lists(datasets.size());
  for (const Buffer<DatasetPiece>& message : exchange_records(environment.communicator, outbox).messages) {
    for (const auto& [dataset, piece] : message) lists.at(dataset).push_back(piece);
  }
  for (Buffer<VerifiedPiece>& pieces : lists)
    std::ranges::sort(pieces, {}, [](const VerifiedPiece& piece) { return piece.location.first_state; });
  return lists;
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
  for (const Buffer<VerifiedPiece>& pieces : sort_across_ranks(environment, datasets))
    start_index_writes(pieces, writers.emplace_back(environment.store, Retention::kResult));
  std::vector<Dataset> indexes;
  for (DatasetWriter& writer : writers) {
    const Buffer<DatasetSegment> segments =
        gather_records<DatasetSegment>(environment.communicator, writer.take_segments());
    indexes.emplace_back(segments.begin(), segments.end());
  }
  return indexes;
}

}  // namespace dfamin
