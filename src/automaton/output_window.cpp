#include "automaton/output_window.h"

#include <fmt/core.h>

#include "automaton/digest.h"

namespace dfamin {
namespace {

/// Copies the rows of `set` that are in `range` to `rows`, and returns the digest of the others.
std::uint64_t scatter_range(const RowSet& set, StateRange range, DenseRows& rows, DigestFormula formula) {
  constexpr std::size_t kPrefetchDistance = 8;
  RowSet skipped(set.rows.symbol_count);
  for (std::size_t row = 0; row < set.get_row_count(); ++row) {
    const StateId later_offset =
        set.states[std::min(row + kPrefetchDistance, set.get_row_count() - 1)] - range.first_state;
    if (later_offset < range.row_count) {
      rows.prefetch_row(later_offset);
      __builtin_prefetch(&rows.labels[later_offset]);
    }
    if (const StateId offset = set.states[row] - range.first_state; offset < range.row_count) {
      rows.labels[offset] = set.rows.labels[row];
      std::ranges::copy(set.rows.get_row(row), rows.get_row(offset).data());
    } else {
      skipped.append_row(set, row);
    }
  }
  return digest_table(skipped.states, skipped.copy_table(), formula);
}

std::uint32_t get_min_window_count(const Shape& shape) {
  constexpr std::uint64_t kMaxTransitionCount = 3 << 27;
  return std::uint64_t{shape.state_count} * shape.symbol_count / kMaxTransitionCount + 1;
}

}  // namespace

OutputWindows::OutputWindows(const Shape& shape, std::uint32_t count)
    : state_count_(shape.state_count), count_(count) {
  if (count < get_min_window_count(shape) || count > state_count_) {
    throw CorruptDataError(fmt::format("window_count is {}, expected {} to {}", count,
                                       get_min_window_count(shape), state_count_));
  }
}

OutputWindows OutputWindows::choose_windows(const Shape& shape, std::uint32_t part_count) {
  constexpr std::uint32_t kMinCount = 32;
  constexpr std::uint32_t kMaxAlignmentFactor = 4;
  std::uint32_t count = std::max(kMinCount, get_min_window_count(shape));
  if (part_count <= kMaxAlignmentFactor * count) count = (count + part_count - 1) / part_count * part_count;
  return {shape, std::min(count, shape.state_count)};
}

StateRange OutputWindows::extend_range(StateRange range) const {
  if (range.row_count == 0) return range;
  const StateId first_state = get_first_state(find_window(range.first_state));
  return {first_state, get_first_state(find_window(range.get_end_state() - 1) + 1) - first_state};
}

void OutputWindows::require_single_window(StateId first_position, const PackedRowSet& set) const {
  const StateRange window = extend_range({first_position, 1});
  StateId max_offset = first_position + set.states.size() - 1 - window.first_state;
  for (const StateId state : set.states) max_offset = std::max(max_offset, state - window.first_state);
  if (max_offset >= window.row_count)
    throw CorruptDataError(fmt::format("piece at state {} has rows of several windows", first_position));
  if (set.window_count != count_) {
    throw CorruptDataError(fmt::format("piece at state {} has window_count {}, expected {}", first_position,
                                       set.window_count, count_));
  }
}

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
  const auto clip_state = [&](StateId state) {
    return std::clamp(state, range_.first_state, range_.get_end_state());
  };
  const StateRange kept{clip_state(window.first_state),
                        clip_state(window.get_end_state()) - clip_state(window.first_state)};
  if (rows_.get_row_count() != kept.row_count) {
    pipeline_.drain_results();
    // Only the pages that a window uses become resident, and later windows reuse them.
    const StateId max_window_size = shape_.state_count / windows.get_count() + 1;
    rows_.targets.reserve(std::size_t{std::min(max_window_size, range_.row_count)} * shape_.symbol_count);
    rows_.resize_rows(kept.row_count, shape_.symbol_count);
  }
  pipeline_.submit_task([this, piece, kept, windows](std::optional<RowSetCodec>& scratch) {
    RowSetCodec& codec = scratch ? *scratch : scratch.emplace(shape_);
    const PackedRowSet& packed = codec.decode_piece(piece);
    windows.require_single_window(piece.first_state, packed);
    return scatter_range(codec.unpack_piece(packed), kept, rows_, formula_);
  });
  if (piece.first_state + piece.row_count < window.get_end_state()) return;

  pipeline_.drain_results();
  const StateId chunk_size = StateId{1} << get_chunk_bits(shape_);
  for (StateId offset = 0; offset < kept.row_count;) {
    const StateId count = std::min<StateId>(chunk_size - chunk_.get_row_count(), kept.row_count - offset);
    chunk_.labels.append(std::span(rows_.labels).subspan(offset, count));
    chunk_.targets.append({rows_.get_row(offset).data(), std::size_t{count} * shape_.symbol_count});
    offset += count;
    const StateId row_count = chunk_.get_row_count();
    if (row_count < chunk_size && kept.get_end_state() < range_.get_end_state()) return;
    chunk_.symbol_count = shape_.symbol_count;
    consume_(row_count, [chunk = std::exchange(chunk_, {})](StateId, DenseRows& rows) mutable {
      rows = std::move(chunk);
    });
  }
}

}  // namespace dfamin
