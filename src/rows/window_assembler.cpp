#include "rows/window_assembler.h"

#include <fmt/core.h>

#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Copies the rows of `set` that are in `range` to `rows`, and returns the digest of the others.
std::uint64_t scatter_range(const Shape& shape, const RowSet& set, StateRange range, DenseRows& rows,
                            DigestFormula formula) {
  constexpr std::size_t kPrefetchDistance = 8;
  RowSet skipped(set.rows.symbol_count);
  for (std::size_t row = 0; row < set.get_row_count(); ++row) {
    const StateNumber later_offset =
        set.states[std::min(row + kPrefetchDistance, set.get_row_count() - 1)] - range.first_state;
    if (later_offset < range.row_count) {
      rows.prefetch_row(later_offset);
      __builtin_prefetch(&rows.labels[later_offset]);
    }
    if (const StateNumber offset = set.states[row] - range.first_state; offset < range.row_count) {
      rows.labels[offset] = set.rows.labels[row];
      std::ranges::copy(set.rows.get_row(row), rows.get_row(offset).data());
    } else {
      skipped.append_row(set, row);
    }
  }
  return digest_table(shape, skipped.states, skipped.copy_table(), formula);
}

}  // namespace

WindowAssembler::WindowAssembler(const Shape& shape, StateRange range, unsigned thread_count,
                                 RowConsumer consume, DigestFormula formula)
    : shape_(shape),
      range_(range),
      consume_(std::move(consume)),
      formula_(formula),
      pipeline_(thread_count, [this](std::uint64_t digest) { skipped_digest_ += digest; }) {}

void WindowAssembler::add_piece(const Piece& piece) {
  if (!windows_) windows_.emplace(shape_, read_window_count(piece.encoded.bytes));
  const OutputWindows windows = *windows_;
  const StateRange window = windows.extend_range({piece.first_state, 1});
  const auto clip_state = [&](StateNumber state) {
    return std::clamp(state, range_.first_state, range_.get_end_state());
  };
  const StateRange kept{clip_state(window.first_state),
                        clip_state(window.get_end_state()) - clip_state(window.first_state)};
  if (rows_.get_row_count() != kept.row_count) {
    pipeline_.drain_results();
    // Only the pages that a window uses become resident, and later windows reuse them.
    const StateNumber max_window_size = shape_.state_count / windows.get_count() + 1;
    rows_.targets.reserve(std::size_t{std::min(max_window_size, range_.row_count)} * shape_.symbol_count);
    rows_.resize_rows(kept.row_count, shape_.symbol_count);
  }
  pipeline_.submit_task([this, piece, kept, windows](std::optional<RowSetCodec>& scratch) {
    RowSetCodec& codec = scratch ? *scratch : scratch.emplace(shape_);
    const PackedRowSet& packed = codec.decode_piece(piece);
    windows.require_single_window(piece.first_state, packed);
    return scatter_range(shape_, codec.unpack_piece(packed), kept, rows_, formula_);
  });
  if (piece.first_state + piece.row_count < window.get_end_state()) return;

  pipeline_.drain_results();
  const StateNumber chunk_size = StateNumber{1} << get_chunk_bits(shape_);
  for (StateNumber offset = 0; offset < kept.row_count;) {
    const StateNumber count = std::min(chunk_size - chunk_.get_row_count(), kept.row_count - offset);
    chunk_.labels.append(std::span(rows_.labels).subspan(offset, count));
    chunk_.targets.append({rows_.get_row(offset).data(), std::size_t{count} * shape_.symbol_count});
    offset += count;
    const StateNumber row_count = chunk_.get_row_count();
    if (row_count < chunk_size && kept.get_end_state() < range_.get_end_state()) return;
    chunk_.symbol_count = shape_.symbol_count;
    consume_(row_count, [chunk = std::exchange(chunk_, {})](StateNumber, DenseRows& rows) mutable {
      rows = std::move(chunk);
    });
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
