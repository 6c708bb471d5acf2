#pragma once

#include "renumber/context.h"
#include "renumber/output_slots.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// The user's number of each internal output state. It ascends with the smallest member in the user's
/// numbering. An exchange must precede the destructor.
class OutputNumbering {
 public:
  /// Collective. `user_states` and the internal `state_map` are by LocalIndex.
  OutputNumbering(const Context& context, Buffer<StateId> user_states, Buffer<StateId> state_map);

  /// Replaces each of the internal `output_states` by its number. Not collective.
  void map_states(std::span<StateId> output_states) const {
    slots_.convert_to_slots(output_states);
    numbers_.map_states(output_states);
  }

  /// Starts to store this rank's share of the user's state map, and that of the numbers with a piece for each
  /// range of OutputSlots. Called once.
  void append_columns(DatasetWriter& state_map_writer, DatasetWriter& number_writer);

 private:
  const Shard& shard_;
  OutputSlots slots_;
  StateMapping numbers_;            ///< By slot.
  Buffer<StateId> user_state_map_;  ///< By LocalIndex.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
