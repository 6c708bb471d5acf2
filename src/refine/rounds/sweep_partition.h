#pragma once

#include "refine/closure/regions.h"
#include "refine/rounds/round_log.h"
#include "refine/split/block_table.h"
#include "refine/sweep_split/key_pages.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// One rank's share of the partition during sweep rounds: its SweepStates, and the size of each block that it
/// owns.
class SweepPartition {
 public:
  /// Collective. Leaves the child indexes of the ghosts at 0. `regions` outlives this object.
  SweepPartition(const RefineContext& context, const Regions& regions, Slot slot_count, Partition partition);

  SweepStates& get_states() { return states_; }
  BlockTable& get_block_table() { return block_table_; }

  /// Adds a key to `keys` for each state of `chunk` that can split and has a nonzero element in `row_sums` or
  /// `values`. Both are by row, and an empty one stands for zeros. `Value` has 32 or 64 bits.
  template <typename Value>
  void add_keys(const Chunk& chunk, std::span<const std::uint64_t> row_sums, std::span<const Value> values,
                KeyPages& keys) const;

  /// If memory is short, moves the parent blocks to a scratch file. They are absent until apply_split.
  void store_parent_blocks();

  /// Applies and logs the assignments of `keys`. Returns the number of states that they renumbered. Requires
  /// store_parent_blocks.
  LocalCount apply_split(KeyPages& keys, RoundLog& log);

  /// Leaves this object without states.
  Partition take_partition();

 private:
  /// Returns how many of the `states` get a new block. Requires at most kUpdateGroupSize.
  LocalCount assign_states(std::uint32_t first_index, std::span<const KeyedState> states,
                           const SweepAssignment* assignments, RoundLog& log);

  const Shard& shard_;
  std::span<const Radius> radii_;
  std::span<const std::uint8_t> weight_exponents_;
  Buffer<StateCount> weights_;  ///< By exponent.
  BlockTable block_table_;
  SweepStates states_;
  SpillStore parent_store_;
  StoredBuffer<BlockId> stored_parents_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
