#pragma once

#include "shard/distributed_array.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A distributed function from the states of a shard to states or kNoState. All ranks write it together, and
/// then each reads it at its own pace. An operation on a state that is out of range throws CorruptDataError.
class StateMapping {
 public:
  /// Collective. Maps all states to kNoState. A rank sends at most `batch_size` states at once.
  StateMapping(const Shard& shard, std::size_t batch_size);

  /// Returns the values of a local `chunk`. They are complete after lower_values, and may be written unless
  /// another rank may read them.
  std::span<StateId> select_chunk(const Chunk& chunk) const { return values_.select_range(chunk); }

  /// Returns the values by LocalIndex.
  Buffer<StateId> copy_local_values() const;
  /// Has the requirements of a write to select_chunk.
  void set_local_values(std::span<const StateId> values) { values_.set_local_values(values); }

  /// Collective. Lowers the value of each of `states` but kNoState to its element of `bounds`, unless it is
  /// lower. `max_count` is equal on all ranks, and bounds the size of their `states`.
  void lower_values(std::span<const StateId> states, std::span<const StateId> bounds, std::size_t max_count);

  /// Replaces each of `states` but kNoState by its value. Not collective.
  void map_states(std::span<StateId> states) const;

  /// Collective. This or another exchange must separate map_states from the writes and from the destructor.
  void synchronize_ranks() const { exchange_summaries(shard_.communicator, {}); }

 private:
  /// Calls `visit_local(value, offset)` for each of `states` whose value is in this rank's memory, and
  /// `visit_remote(keys, offsets)` for each batch, with its other states but kNoState.
  void visit_batches(std::span<const StateId> states, std::size_t batch_count, auto visit_local,
                     auto visit_remote) const;

  const Shard& shard_;
  std::size_t batch_size_;
  DistributedArray<StateId> values_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
