#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "generate/random_stream.h"
#include "rows/ids.h"

namespace dfamin {

/// Models a compiler whose workers own the states by hash. Each worker has one range of numbers, and gives
/// them to its states in their original order. Has the interface of Permutation, and takes constant memory:
/// each *window* of consecutive states is assigned evenly to the workers, by one of a few random tables.
class ShardedPermutation {
 public:
  static constexpr StateId kWorkerCount = 400;

  ShardedPermutation(StateNumber size, RandomStream random);

  StateNumber get_image(StateNumber value) const {
    const StateNumber window = value / kWindowSize;
    return get_table(window).images[value % kWindowSize] + window * kStatesPerWorker;
  }

  StateNumber get_preimage(StateNumber value) const;

 private:
  static constexpr StateId kStatesPerWorker = 32;  ///< In a full window.
  static constexpr StateId kWindowSize = kWorkerCount * kStatesPerWorker;
  static constexpr StateId kFullTableCount = 8;

  struct WindowTable {
    std::vector<StateNumber> images;  ///< By offset in the window, as if it were the first window.
    std::vector<StateId> offsets;     ///< By worker, then by the index among its states in the window.
  };

  WindowTable draw_table(StateId window_size, RandomStream& random) const;

  const WindowTable& get_table(StateNumber window) const {
    return tables_[window == full_window_count_ ? kFullTableCount : mix_bits(window) % kFullTableCount];
  }

  StateNumber full_window_count_;
  std::array<StateNumber, kWorkerCount> first_images_{};  ///< Of each worker.
  std::array<WindowTable, kFullTableCount + 1> tables_;   ///< The last one is for the partial last window.
};

}  // namespace dfamin
