#pragma once

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// Gives each output state a distinct input state, its *slot*, in the chunk of its smallest member. A
/// StateMapping by slot holds the value of an output state on the rank of that member, so only the other
/// members need messages.
class OutputSlots {
 public:
  /// Collective. `state_map` is by LocalIndex, and numbers the output states by their smallest members.
  OutputSlots(const Shard& shard, std::span<const StateId> state_map);

  /// Returns the output states whose slots are the first states of a local `chunk`.
  StateRange get_output_range(const Chunk& chunk) const;

  /// Replaces each of `output_states` but kNoState by its slot. Throws CorruptDataError if it has none.
  void convert_to_slots(std::span<StateId> output_states) const;

 private:
  unsigned chunk_bits_;
  Buffer<StateId> first_states_;  ///< The first output state of each chunk of the job, and then their count.
  unsigned bucket_bits_ = 0;
  /// Element b is the last chunk that does not start above the output state `b << bucket_bits_`.
  Buffer<std::uint32_t> bucket_chunks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
