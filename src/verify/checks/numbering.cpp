#include "verify/checks/numbering.h"

#include "verify/failure_propagation.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

OutputLayout check_numbering(const Shard& shard, const Shape& output_shape,
                             std::span<const StateId> state_map) {
  if (output_shape.symbol_count != shard.shape.symbol_count)
    fail_check("output symbol_count is {}, expected {}", output_shape.symbol_count, shard.shape.symbol_count);
  if (output_shape.start_state >= output_shape.state_count) {
    fail_check("output start_state is {}, expected less than state_count {}", output_shape.start_state,
               output_shape.state_count);
  }

  // Each rank has its own copy of `output_shape`, so each checks all of it.
  OutputLayout layout(shard, state_map);
  if (layout.get_start_state() != output_shape.start_state) {
    fail_check("the start state maps to {}, expected the output start_state {}", layout.get_start_state(),
               output_shape.start_state);
  }
  if (layout.get_shape().state_count != output_shape.state_count) {
    fail_check("the state map has {} output states, expected the output state_count {}",
               layout.get_shape().state_count, output_shape.state_count);
  }
  // Each state maps to an output state that has a smaller member, or to the next one that has none.
  for (std::size_t index = 0; index < shard.chunks.size(); ++index) {
    const Chunk& chunk = shard.chunks[index];
    StateId next_state = layout.get_ranges()[index].first_state;
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      const StateId output_state = state_map[chunk.first_index + row];
      // kNoState wraps to 0.
      if (output_state + 1 > std::uint64_t{next_state} + 1) {
        fail_check("wrong numbering: state {} maps to {}, expected at most {}", chunk.first_state + row,
                   output_state, next_state);
      }
      next_state += static_cast<StateId>(output_state == next_state);
    }
  }
  return layout;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
