#include "automaton/output_window.h"

#include <fmt/core.h>

#include "automaton/digest.h"

namespace dfamin {
namespace {

/// Copies the rows of `set` that are in `range` to `rows`, and returns the digest of the others.
std::uint64_t scatter_range(const RowSet& set, StateRange range, DenseRows& rows) {
  RowSet skipped(set.rows.symbol_count);
  for (std::size_t row = 0; row < set.get_row_count(); ++row) {
    if (const StateId offset = set.states[row] - range.first_state; offset < range.row_count) {
      rows.labels[offset] = set.rows.labels[row];
      std::ranges::copy(set.rows.get_row(row), rows.get_row(offset).data());
    } else {
      skipped.append_row(set, row);
    }
  }
  return digest_table(skipped.states, skipped.copy_table());
}

}  // namespace

StateRange extend_to_windows(const Shape& shape, StateRange range) {
  if (range.row_count == 0) return range;
  const StateId offset_mask = (StateId{1} << get_window_bits(shape)) - 1;
  const StateId first_state = range.first_state & ~offset_mask;
  const StateId last_state = std::min((range.get_end_state() - 1) | offset_mask, shape.state_count - 1);
  return {first_state, last_state - first_state + 1};
}

void require_single_window(const Shape& shape, StateRange piece, std::span<const StateId> states) {
  StateId differing_bits = piece.first_state ^ (piece.first_state + piece.row_count - 1);
  for (const StateId state : states) differing_bits |= state ^ piece.first_state;
  if (differing_bits >> get_window_bits(shape) != 0)
    throw CorruptDataError(fmt::format("piece at state {} has rows of several windows", piece.first_state));
}

WindowAssembler::WindowAssembler(const Shape& shape, StateRange range, unsigned thread_count,
                                 RowConsumer consume)
    : shape_(shape),
      range_(range),
      consume_(std::move(consume)),
      pipeline_(thread_count, [this](std::uint64_t digest) { skipped_digest_ += digest; }) {}

void WindowAssembler::add_piece(const Piece& piece) {
  const StateRange window = extend_to_windows(shape_, {piece.first_state, 1});
  const auto clip_state = [&](StateId state) {
    return std::clamp(state, range_.first_state, range_.get_end_state());
  };
  const StateRange kept{clip_state(window.first_state),
                        clip_state(window.get_end_state()) - clip_state(window.first_state)};
  if (rows_.get_row_count() != kept.row_count) {
    pipeline_.drain_results();
    // Only the pages that a window uses become resident, and later windows reuse them.
    rows_.targets.reserve(std::size_t{std::min(window.row_count, range_.row_count)} * shape_.symbol_count);
    rows_.resize_rows(kept.row_count, shape_.symbol_count);
  }
  pipeline_.submit_task([this, piece, kept](std::optional<RowSetCodec>& codec) {
    const RowSet& set = (codec ? *codec : codec.emplace(shape_)).unpack_piece(piece);
    require_single_window(shape_, {piece.first_state, piece.row_count}, set.states);
    return scatter_range(set, kept, rows_);
  });
  if (piece.first_state + piece.row_count < window.get_end_state()) return;

  pipeline_.drain_results();
  const StateId chunk_size = StateId{1} << get_chunk_bits(shape_);
  for (StateId offset = 0; offset < kept.row_count; offset += chunk_size) {
    const StateId row_count = std::min(chunk_size, kept.row_count - offset);
    consume_(row_count, [chunk = rows_.copy_rows(offset, row_count)](StateId, DenseRows& rows) mutable {
      rows = std::move(chunk);
    });
  }
}

}  // namespace dfamin
