#pragma once

#include "shard/distributed_array.h"
#include "shard/shard_io.h"

namespace dfamin {

/// A distributed function from the states of an automaton to states or kNoState. The constructor,
/// load_values, lower_values and map_states are collective. Each call sees the effects of all earlier ones.
class StateMapping {
 public:
  /// Maps all states of `shape` to kNoState. A rank sends at most `batch_size` states in one exchange.
  StateMapping(const Shard& shard, const Shape& shape, std::size_t batch_size);
  StateMapping(const StateMapping&) = delete;
  StateMapping& operator=(const StateMapping&) = delete;

  /// Describes the states whose values this rank holds.
  const Shard& get_shard() const { return shard_; }
  const DistributedArray<StateId>& get_array() const { return values_; }

  /// These values are indexed by the LocalIndex of get_shard().
  Buffer<StateId> copy_local_values() const;
  void set_local_values(std::span<const StateId> values);

  void load_values(const Dataset& column) { set_local_values(read_column<StateId>(shard_, column)); }

  /// Lowers the value of each of `states` but kNoState to its element of `bounds`, unless it is lower.
  /// Throws CorruptDataError if a state is out of range.
  void lower_values(std::span<const StateId> states, std::span<const StateId> bounds);

  /// Replaces each of `states` but kNoState by its value. Throws CorruptDataError if one is out of range.
  void map_states(std::span<StateId> states) const;

 private:
  /// Calls `visit(keys, offsets)` equally often on all ranks, for batches of those `states` that are not
  /// kNoState.
  template <typename Visit>
  void visit_batches(std::span<const StateId> states, Visit visit) const;

  Placement placement_;
  Shard shard_;
  std::size_t batch_size_;
  DistributedArray<StateId> values_;
};

}  // namespace dfamin
