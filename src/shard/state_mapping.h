#pragma once

#include "shard/distributed_array.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A distributed function from the states of an automaton to states or kNoState. All ranks write it together,
/// and then each reads it at its own pace. An operation on a state that is out of range throws
/// CorruptDataError.
class StateMapping {
 public:
  /// Collective. Maps all states of `shape` to kNoState. A rank sends at most `batch_size` states at once.
  StateMapping(const Shard& shard, const Shape& shape, std::size_t batch_size);

  /// Describes the states whose values this rank holds.
  const Shard& get_shard() const { return shard_; }
  const DistributedArray<StateId>& get_array() const { return values_; }

  /// Returns the values by the LocalIndex of get_shard().
  Buffer<StateId> copy_local_values() const;

  // The writes are collective.
  void set_local_values(std::span<const StateId> values);
  /// Lowers the value of each of `states` but kNoState to its element of `bounds`, unless it is lower.
  void lower_values(std::span<const StateId> states, std::span<const StateId> bounds);

  /// Replaces each of `states` but kNoState by its value. Not collective. Requires an earlier write.
  void map_states(std::span<StateId> states) const;
  /// Collective. Must follow map_states, before the next write and before the destructor.
  void finish_lookups() const { exchange_summaries(shard_.communicator, {}); }

 private:
  /// Calls `visit(keys, offsets)` for each batch, with those of its `states` that are not kNoState.
  template <typename Visit>
  void visit_batches(std::span<const StateId> states, std::size_t batch_count, Visit visit) const;

  Placement placement_;
  Shard shard_;
  std::size_t batch_size_;
  DistributedArray<StateId> values_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
