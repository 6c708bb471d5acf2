#include "automaton/part_sink.h"

#include <fmt/core.h>

namespace dfamin {

StateRange clip_piece(const Piece& piece, StateRange range, StateNumber next_state) {
  const StateNumber first_state = std::max(piece.first_state, range.first_state);
  const StateNumber end_state = std::min(piece.first_state + piece.row_count, range.get_end_state());
  if (first_state >= end_state) return {};
  if (first_state != next_state) {
    throw CorruptDataError(
        fmt::format("next piece starts at state {}, expected {}", first_state, next_state));
  }
  return {first_state, end_state - first_state};
}

void require_complete_range(StateRange range, StateNumber next_state) {
  if (next_state != range.get_end_state()) {
    throw CorruptDataError(
        fmt::format("output ends before state {}, expected {}", next_state, range.get_end_state()));
  }
}

}  // namespace dfamin
