// What the ranks know after a round, and how they run the next one. No variant changes a block number.
#pragma once

#include <optional>

#include "refine/context.h"
#include "refine/rounds/block_table.h"

namespace dfamin {

/// Equal on all ranks.
struct RoundTotals {
  StateId split_block_count = 0;  ///< Exact up to 65,535, and at least that otherwise.
  StateId new_block_count = 0;
  StateId renumbered_count = 0;
  StateId touched_count = 0;
  StateId max_rank_touched_count = kNoState;  ///< kNoState before the first round of an epoch.
  StateId heavy_key_count = 0;
  StateId max_link_heavy_key_count = 0;  ///< The most heavy keys that one rank had for one owner.
};

/// What a round leaves for the propagation step of the next.
struct PendingMessages {
  Buffer<Change> changes;  ///< Of this rank's states.
  /// The same states with Assignment::child_index in place of the block. Fingerprints need only that, because
  /// the members of a block agree on the old blocks of their targets.
  Buffer<Change> child_changes;
  /// The changes of all ranks, if all ranks know them. Nothing is then left to send.
  std::optional<Buffer<Change>> all_changes;
  Buffer<Change> all_child_changes;        ///< Corresponds to `all_changes`.
  Outbox<BlockMemberCount> member_counts;  ///< For the owners of the new blocks.
};

struct RoundResult {
  RoundTotals totals;
  PendingMessages pending;
};

struct RoundPlan {
  /// Each state reads the blocks of its targets, unless the edge index exists already.
  bool gathers_changes = false;
  /// Rank 0 splits all blocks, unless a rank turns out to have too many touched states.
  bool uses_tree = false;
  /// The fingerprint range of heavy blocks is divided among all ranks. An overloaded owner also causes that.
  bool spreads_heavy_keys = false;
};

/// The limit of RoundPlan::uses_tree.
inline constexpr StateId kMaxTreeRankTouchedCount = 1024;

/// Plans round `context.checkpoint.progress.round` from the `totals` of the one before. Equal on all ranks.
RoundPlan choose_round_plan(const RefineContext& context, const RoundTotals& totals, StateId reachable_count);

}  // namespace dfamin
