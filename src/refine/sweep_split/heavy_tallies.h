#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "refine/split/block_table.h"
#include "refine/sweep_split/sweep_key.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The subblocks of one heavy block that one rank has received.
struct HeavyTally {
  BlockId block;
  PackedId subblock_count;
  PackedId touched_size;
  PackedId preferred_size;  ///< See is_preferred_subblock.
  PackedId preferred_state;
};

/// The owner's answer to a HeavyTally.
struct HeavyDecision {
  PackedId
      earlier_child_count;  ///< The new blocks of this block on other ranks that take lower child indexes.
  std::uint32_t retains_subblock;  ///< Whether the preferred subblock of the tally keeps the block's number.
};

/// A subblock in HeavyTallies.
struct HeavyPosition {
  std::uint32_t tally;
  PackedId ordinal;  ///< Among the subblocks of the tally, from 1.
};

/// The subblocks of a heavy block are on many ranks. Each of them tallies its own for the block's owner.
class HeavyTallies {
 public:
  HeavyPosition add_subblock(const SweepKey& subblock);

  BlockId get_block(HeavyPosition position) const { return entries_[position.tally].tally.block; }

  /// Returns the tallies by owner.
  Outbox<HeavyTally> list_tallies(const BlockLayout& layout, Rank rank_count) const;

  /// Takes the answers to list_tallies. Throws CorruptDataError.
  void set_decisions(const BlockLayout& layout, const Outbox<HeavyDecision>& decisions);

  /// Returns 0 for a retained subblock. Requires set_decisions.
  ChildIndex get_child_index(HeavyPosition position) const {
    const Entry& entry = entries_[position.tally];
    const bool is_shifted =
        entry.decision.retains_subblock != 0 && position.ordinal >= entry.preferred_ordinal;
    if (is_shifted && position.ordinal == entry.preferred_ordinal) return 0;
    return make_child_index(entry.decision.earlier_child_count + position.ordinal - (is_shifted ? 2 : 1));
  }

 private:
  struct Entry {
    HeavyTally tally;
    StateId preferred_ordinal;
    HeavyDecision decision;
  };

  boost::unordered_flat_map<StateId, std::uint32_t> indexes_;  ///< By block, into `entries_`.
  Buffer<Entry> entries_;
};

/// What the owner of some heavy blocks has decided.
struct HeavyOutcome {
  Outbox<HeavyDecision> decisions;   ///< In the shape of the tallies.
  Buffer<PackedId> retained_states;  ///< The least members of the subblocks that retain a number, ascending.
  StateCount renumbered_size = 0;
};

/// Decides on the `tallies` of all ranks, and updates the size that `get_size` returns for each block.
HeavyOutcome decide_heavy_blocks(const Outbox<HeavyTally>& tallies,
                                 absl::FunctionRef<StateId&(BlockId)> get_size);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
