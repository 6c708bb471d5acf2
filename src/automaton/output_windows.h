// In an output with permuted pieces, each row stays in the *window* of its state: a range of states.
// So a reader restores the order of the rows with the memory of one window.
#pragma once

#include "automaton/types.h"

namespace dfamin {

/// Window i of n has the states of `--part i/n`.
class OutputWindows {
 public:
  /// Throws CorruptDataError if a window would be empty, or have over 1.5 GiB of targets.
  OutputWindows(const Shape& shape, std::uint32_t count);

  /// The fewer the windows, the more similar are the rows of each. There are at least 32. Up to four times
  /// the minimum serve to align them with `part_count` parts.
  static OutputWindows choose_windows(const Shape& shape, std::uint32_t part_count);

  std::uint32_t get_count() const { return count_; }
  std::uint32_t find_window(StateNumber state) const {
    return static_cast<std::uint32_t>(((state + 1) * count_ - 1) / state_count_);
  }
  StateNumber get_first_state(std::uint64_t window) const { return window * state_count_ / count_; }

  /// Returns the states of all windows that overlap `range`.
  StateRange extend_range(StateRange range) const;

  /// Throws CorruptDataError unless the non-empty PackedRowSet `set` has this window count, and one window
  /// has all its states and positions.
  template <typename RowSet>
  void require_single_window(StateNumber first_position, const RowSet& set) const {
    const auto [min_state, max_state] = std::ranges::minmax(set.states);
    require_single_window({first_position, set.states.size()}, min_state, max_state, set.window_count);
  }

 private:
  void require_single_window(StateRange positions, StateNumber min_state, StateNumber max_state,
                             std::uint32_t window_count) const;

  StateNumber state_count_;
  std::uint32_t count_;
};

}  // namespace dfamin
