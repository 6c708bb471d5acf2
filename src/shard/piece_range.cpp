#include "shard/piece_range.h"

#include <fmt/core.h>

namespace dfamin {
namespace {

void require_adjacent(StateId end_state, StateId next_state) {
  if (end_state != next_state) {
    throw CorruptDataError(
        fmt::format("dataset has a gap or an overlap at state {}", std::min(end_state, next_state)));
  }
}

}  // namespace

PieceRange::PieceRange(const Shard& shard, const StoredAutomaton& automaton, std::size_t batch_row_count)
    : shard_(shard), shape_(automaton.shape) {
  const StateId state_count = automaton.shape.state_count;
  std::vector<std::uint64_t> bounds{0};
  std::uint64_t max_row_count = 0;
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    bounds.push_back(shard.placement.get_shares().get_first_value(rank + 1, 32) * state_count >> 32);
    max_row_count = std::max(max_row_count, bounds[rank + 1] - bounds[rank]);
  }
  const auto get_rank = [&](std::size_t /*dataset*/, StateId state) {
    return static_cast<Rank>(std::ranges::upper_bound(bounds, std::min(state, state_count - 1)) -
                             bounds.begin() - 1);
  };
  locations_ = std::move(distribute_pieces(shard, std::array{&automaton.rows}, get_rank)[0]);

  const StateId first_state = locations_.empty() ? 0 : locations_[0].first_state;
  StateId end_state = first_state;
  for (const PieceLocation& piece : locations_)
    require_adjacent(std::exchange(end_state, piece.first_state + piece.row_count), piece.first_state);
  const std::vector<Summary> summaries = exchange_summaries(shard.communicator, {first_state, end_state});
  end_state = 0;
  for (const Summary& summary : summaries) {
    if (summary[1] != 0) require_adjacent(std::exchange(end_state, summary[1]), summary[0]);
  }
  require_adjacent(end_state, state_count);

  const std::uint64_t batch_count = (max_row_count - 1) / batch_row_count + 1;
  for (std::uint64_t batch = 1; batch <= batch_count; ++batch) {
    const std::uint64_t batch_end =
        bounds[shard.rank] + batch * (bounds[shard.rank + 1] - bounds[shard.rank]) / batch_count;
    batch_ends_.push_back(std::ranges::lower_bound(locations_, batch_end, {}, &PieceLocation::first_state) -
                          locations_.begin());
  }
}

void PieceRange::visit_batches(std::string_view step_name, BatchVisitor visit,
                               const PieceFilter& filter) const {
  const auto start_read = [&](std::size_t batch) {
    return std::async(shard_.store.is_remote() ? std::launch::async : std::launch::deferred,
                      &PieceRange::read_batch, this, batch, filter);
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

}  // namespace dfamin
