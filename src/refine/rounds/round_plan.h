// What the ranks know after a round, and how they run the next index round. No variant changes a block
// number.
#pragma once

#include <optional>

#include "refine/context.h"
#include "refine/rounds/state_changes.h"
#include "refine/split/block_split.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What a round leaves for the propagation step of the next.
struct PendingMessages {
  ChangePages changes;  ///< Of this rank's states.
  /// The changes of all ranks, if all ranks know them. Nothing is then left to send.
  std::optional<Buffer<ChildChange>> all_changes;
  Outbox<BlockMemberCount> member_counts;  ///< For the owners of the new blocks. May have no messages.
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
  SplitPlan split;
};

/// The limit of RoundPlan::uses_tree.
inline constexpr LocalCount kMaxTreeRankTouchedCount = 1024;
/// The limit of RoundPlan::gathers_changes.
inline constexpr std::uint32_t kLastGatherRound = 4;

/// Whether a round like that of `totals` is small enough for the tree, given enough ranks.
bool fits_tree_round(const RoundTotals& totals);

/// Plans round `context.checkpoint.progress.round` from the `totals` of the one before. Equal on all ranks.
RoundPlan choose_round_plan(const RefineContext& context, const RoundTotals& totals,
                            StateCount reachable_count);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
