#pragma once

#include "rows/row_set.h"
#include "shard/state_mapping.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// What every step of one rank works with. The batch sizes are equal on all ranks, and change no result.
struct Context {
  /// A bucket has about one batch of rows, and seldom more than this. RowOrder::sort_rows accepts this many.
  std::size_t get_sorted_row_count() const {
    return std::min(2 * batch_row_count, (std::size_t{1} << 29) / shard.shape.symbol_count);
  }

  const Shard& shard;
  std::size_t batch_row_count;    ///< A rank expands about this many rows at once.
  std::size_t batch_state_count;  ///< A rank looks up at most this many states at once.
};

/// Replaces the states in all `arrays` by their values in `mapping`, with one lookup.
inline void map_arrays(const StateMapping& mapping, std::span<const std::span<StateId>> arrays) {
  std::size_t count = 0;
  for (const std::span<StateId> array : arrays) count += array.size();
  Buffer<StateId> states;
  states.reserve(count);
  for (const std::span<StateId> array : arrays) states.append(array);
  mapping.map_states(states);
  const StateId* state = states.data();
  for (const std::span<StateId> array : arrays)
    std::copy_n(std::exchange(state, state + array.size()), array.size(), array.data());
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
