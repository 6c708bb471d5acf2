// In an output with permuted pieces, each row stays in the *window* of its state: an aligned range of states.
// So a reader restores the order of the rows with the memory of one window.
#pragma once

#include <optional>

#include "automaton/part_writer.h"
#include "automaton/row_set.h"
#include "base/ordered_pipeline.h"

namespace dfamin {

/// The greater the share of the states in a window, the more similar are its rows. An output has 32 to 64
/// windows, or more if one would exceed 2^28 transitions.
constexpr unsigned get_window_bits(const Shape& shape) {
  const int state_limit = static_cast<int>(std::bit_width(shape.state_count)) - 6;
  const int transition_limit = 28 - static_cast<int>(std::bit_width(shape.symbol_count - 1));
  return std::max(std::min(state_limit, transition_limit), 2);
}

/// Returns the states of all windows that overlap `range`.
StateRange extend_to_windows(const Shape& shape, StateRange range);

/// Throws CorruptDataError unless all positions and `states` of a `piece` are in one window.
void require_single_window(const Shape& shape, StateRange piece, std::span<const StateId> states);

/// Turns the permuted pieces of an output into the rows of a `range`, in order. Not thread-safe.
class WindowAssembler {
 public:
  /// Has the parameters of PartWriter::add_rows.
  using RowConsumer = std::function<void(StateId row_count, PartWriter::RowProducer produce)>;

  WindowAssembler(const Shape& shape, StateRange range, unsigned thread_count, RowConsumer consume);

  /// Takes the pieces of extend_to_windows(`range`) in order. The last piece of a window passes its rows to
  /// `consume`. Throws CorruptDataError. Only a digest shows that no state occurs in place of another.
  void add_piece(const Piece& piece);

  /// Returns digest_rows of the rows of the finished windows that are outside of `range`.
  std::uint64_t get_skipped_digest() const { return skipped_digest_; }

 private:
  Shape shape_;
  StateRange range_;
  RowConsumer consume_;
  DenseRows rows_;  ///< Of the states of the current window that are in `range_`.
  std::uint64_t skipped_digest_ = 0;
  OrderedPipeline<std::optional<RowSetCodec>, std::uint64_t> pipeline_;
};

}  // namespace dfamin
