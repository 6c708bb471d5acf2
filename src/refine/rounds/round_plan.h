// What the ranks know after a round, and how they run the next one. No variant changes a block number.
#pragma once

#include <optional>

#include "refine/context.h"
#include "refine/rounds/block_table.h"
#include "refine/rounds/state_changes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Equal on all ranks.
struct RoundTotals {
  static constexpr LocalCount kUnknownCount = UINT32_MAX;

  // Functions of the input alone:
  PackedId split_block_count = 0;
  PackedId new_block_count = 0;
  PackedId renumbered_size = 0;  ///< The weighted size of the new blocks.
  PackedId touched_count = 0;
  // Dependent on the ranks:
  LocalCount max_rank_touched_count = kUnknownCount;  ///< Unknown before the first round of an epoch.
  LocalCount max_rank_key_count = kUnknownCount;      ///< Known only after an exchange round.
  PackedId heavy_key_count = 0;
  LocalCount max_link_heavy_key_count = 0;  ///< The most heavy keys that one rank had for one owner.
};

/// What a round leaves for the propagation step of the next.
struct PendingMessages {
  ChangePages changes;  ///< Of this rank's states.
  /// The changes of all ranks, if all ranks know them. Nothing is then left to send.
  std::optional<Buffer<ChildChange>> all_changes;
  /// For the owners of the new blocks. Each outbox fits an exchange.
  std::vector<Outbox<BlockMemberCount>> member_counts;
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
  /// The keys probably exceed one exchange, so the ranks count them before they send any.
  bool counts_keys_first = false;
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
