#include "shard/piece_range.h"

#include <fmt/core.h>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

void require_adjacent(StateNumber end_state, StateNumber next_state) {
  if (end_state != next_state) {
    throw CorruptDataError(
        fmt::format("dataset has a gap or an overlap at state {}", std::min(end_state, next_state)));
  }
}

/// The positions from the first piece of a range to its last.
struct Extent {
  StateNumber first_state = 0;
  StateNumber end_state = 0;
};

Extent join_pieces(std::span<const PieceLocation> pieces) {
  if (pieces.empty()) return {};
  Extent extent{pieces[0].first_state, pieces[0].first_state};
  for (const PieceLocation& piece : pieces)
    require_adjacent(std::exchange(extent.end_state, piece.first_state + piece.row_count), piece.first_state);
  return extent;
}

}  // namespace

PositionRanges::PositionRanges(const Shard& shard, StateNumber position_count) {
  for (Rank rank = 0; rank < shard.rank_count; ++rank)
    bounds_.push_back(static_cast<StateNumber>(
        Uint128{shard.placement.get_shares().get_first_value(rank + 1, 32)} * position_count >> 32));
}

Rank PositionRanges::find_owner(StateNumber position) const {
  const auto inner_bounds = std::span(bounds_).subspan(1, bounds_.size() - 2);
  return static_cast<Rank>(std::ranges::upper_bound(inner_bounds, position) - inner_bounds.begin());
}

void require_position_coverage(const Shard& shard, std::span<const RangePieces> datasets) {
  Outbox<Extent> extents(shard.rank_count);
  for (const RangePieces& dataset : datasets) extents[0].push_back(join_pieces(dataset.pieces));
  extents = exchange_records(shard.communicator, extents, {.is_sparse = true}).messages;
  for (std::size_t index = 0; index < datasets.size() && shard.rank == 0; ++index) {
    StateNumber end_state = 0;
    for (const Buffer<Extent>& message : extents) {
      if (const Extent extent = message[index]; extent.end_state != 0)
        require_adjacent(std::exchange(end_state, extent.end_state), extent.first_state);
    }
    require_adjacent(end_state, datasets[index].position_count);
  }
}

PieceRange::PieceRange(const Shard& shard, const StoredAutomaton& automaton, std::size_t batch_row_count)
    : shard_(shard), shape_(automaton.shape) {
  const PositionRanges ranges(shard, shape_.state_count);
  const auto get_rank = [&](std::size_t /*dataset*/, StateNumber state) { return ranges.find_owner(state); };
  locations_ = std::move(distribute_pieces(shard, std::array{&automaton.rows}, get_rank)[0]);
  require_position_coverage(shard, std::array{RangePieces{shape_.state_count, locations_}});

  std::uint64_t max_row_count = 0;
  for (Rank rank = 0; rank < shard.rank_count; ++rank)
    max_row_count = std::max(max_row_count, ranges.get_range(rank).row_count);
  const std::uint64_t batch_count = (max_row_count - 1) / batch_row_count + 1;
  const StateRange range = ranges.get_range(shard.rank);
  for (std::uint64_t batch = 1; batch <= batch_count; ++batch) {
    const std::uint64_t batch_end = range.first_state + batch * range.row_count / batch_count;
    batch_ends_.push_back(std::ranges::lower_bound(locations_, batch_end, {}, &PieceLocation::first_state) -
                          locations_.begin());
  }
}

void PieceRange::visit_batches(std::string_view step_name, BatchVisitor visit,
                               const PieceFilter& filter) const {
  const auto start_read = [&](std::size_t batch) {
    return std::async(shard_.store.is_remote() ? std::launch::async : std::launch::deferred,
                      &PieceRange::read_batch, this, (batch + shard_.rank) % get_batch_count(), filter);
  };
  std::future<std::vector<Piece>> next_pieces = start_read(0);
  for (std::size_t batch = 0; batch < get_batch_count(); ++batch) {
    shard_.report_step({step_name, batch, get_batch_count()});
    const std::vector<Piece> pieces = next_pieces.get();
    if (batch + 1 < get_batch_count()) next_pieces = start_read(batch + 1);
    visit(pieces);
  }
}

std::vector<Piece> PieceRange::read_batch(std::size_t batch, const PieceFilter& filter) const {
  std::vector<PieceLocation> selected;
  for (std::size_t index = batch == 0 ? 0 : batch_ends_[batch - 1]; index < batch_ends_[batch]; ++index) {
    if (!filter || filter(locations_[index])) selected.push_back(locations_[index]);
  }
  std::vector<SharedBytes> contents = read_pieces(shard_.store, selected);
  std::vector<Piece> pieces;
  pieces.reserve(selected.size());
  for (const PieceLocation& location : selected)
    pieces.push_back({location.first_state, location.row_count, std::move(contents[pieces.size()])});
  return pieces;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
