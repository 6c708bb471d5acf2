#pragma once

#include "refine/closure/regions.h"
#include "refine/rounds/round_log.h"
#include "refine/split/block_split.h"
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

  /// Returns the `get_member` of KeyCollector::add_states.
  auto make_member_reader() const {
    return [blocks = states_.blocks.data(), flags = states_.flags.data(), radii = radii_.data(),
            exponents = weight_exponents_.data(), shift = weight_shift_](Position position) {
      return KeyMember{blocks[position], (flags[position] & kIsHeavy) != 0,
                       compute_weight(exponents[position], shift), radii[position]};
    };
  }

  /// If memory is short, moves the parent blocks to a scratch file. They are absent until apply_split.
  void store_parent_blocks();

  /// Applies and logs the assignments of `split`. Returns the number of states that it renumbered. Requires
  /// store_parent_blocks.
  LocalCount apply_split(BlockSplit& split, RoundLog& log);

  /// Leaves this object without states.
  Partition take_partition();

 private:
  static StateCount compute_weight(unsigned exponent, unsigned shift) {
    return StateCount{1} << (std::max(exponent, shift) - shift);
  }

  const Shard& shard_;
  std::span<const Radius> radii_;
  std::span<const std::uint8_t> weight_exponents_;
  unsigned weight_shift_;
  BlockTable block_table_;
  SweepStates states_;
  SpillStore parent_store_;
  StoredBuffer<BlockId> stored_parents_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
