#include "automaton/output_windows.h"

#include <fmt/core.h>

namespace dfamin {
namespace {

std::uint32_t get_min_window_count(const Shape& shape) {
  constexpr std::uint64_t kMaxTransitionCount = 3 << 27;
  return shape.state_count * shape.symbol_count / kMaxTransitionCount + 1;
}

}  // namespace

OutputWindows::OutputWindows(const Shape& shape, std::uint32_t count)
    : state_count_(shape.state_count), count_(count) {
  // The product of both counts must not overflow.
  const StateNumber max_count = std::min(state_count_, UINT64_MAX / std::max<StateNumber>(state_count_, 1));
  if (count < get_min_window_count(shape) || count > max_count) {
    throw CorruptDataError(
        fmt::format("window_count is {}, expected {} to {}", count, get_min_window_count(shape), max_count));
  }
}

OutputWindows OutputWindows::choose_windows(const Shape& shape, std::uint32_t part_count) {
  constexpr std::uint32_t kMinCount = 32;
  constexpr std::uint32_t kMaxAlignmentFactor = 4;
  std::uint32_t count = std::max(kMinCount, get_min_window_count(shape));
  if (part_count <= kMaxAlignmentFactor * count) count = (count + part_count - 1) / part_count * part_count;
  return {shape, static_cast<std::uint32_t>(std::min<StateNumber>(count, shape.state_count))};
}

StateRange OutputWindows::extend_range(StateRange range) const {
  if (range.row_count == 0) return range;
  const StateNumber first_state = get_first_state(find_window(range.first_state));
  return {first_state, get_first_state(find_window(range.get_end_state() - 1) + 1) - first_state};
}

void OutputWindows::require_single_window(StateRange positions, StateNumber min_state, StateNumber max_state,
                                          std::uint32_t window_count) const {
  const StateNumber first_position = positions.first_state;
  const StateRange window = extend_range({first_position, 1});
  if (!window.contains_state(positions.get_end_state() - 1) || !window.contains_state(min_state) ||
      !window.contains_state(max_state))
    throw CorruptDataError(fmt::format("piece at state {} has rows of several windows", first_position));
  if (window_count != count_) {
    throw CorruptDataError(fmt::format("piece at state {} has window_count {}, expected {}", first_position,
                                       window_count, count_));
  }
}

}  // namespace dfamin
