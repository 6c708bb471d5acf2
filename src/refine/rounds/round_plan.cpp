#include "refine/rounds/round_plan.h"

#include "shard/distributed_array.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Whether the last round multiplied the blocks, or left few states in each. A counter renumbers many states
/// in its first rounds too, but gains only a few blocks.
bool is_converging_quickly(const Checkpoint& checkpoint, StateCount reachable_count) {
  constexpr std::uint64_t kMinGrowthFactor = 8;
  constexpr std::uint64_t kMaxMeanBlockSize = 64;
  const Progress& progress = checkpoint.progress;
  return progress.round <= 1 ||
         progress.block_count >= kMinGrowthFactor * checkpoint.get_first_block(progress.round - 1) ||
         progress.block_count * kMaxMeanBlockSize >= reachable_count;
}

/// An input whose rows have nothing in common is usually stable after a few plain Moore rounds, which
/// together cost less than its edge index (journal/moore-or-hopcroft.md).
bool is_gather_profitable(const RefineContext& context, const RoundTotals& totals,
                          StateCount reachable_count) {
  constexpr std::uint32_t kMinPatchesPerRow = 24;
  constexpr std::uint64_t kMaxRowsPerChange = 8;
  // Even sparse labels reach most states within two rounds. Only lookups in place are cheap enough to risk
  // that.
  constexpr std::uint64_t kMaxRowsPerLabeledState = 512;
  const Progress& progress = context.checkpoint.progress;
  const std::uint64_t patches_per_row = context.input.get_patches_per_chunk() >> context.shard.chunk_bits;
  // Between this many states and twice as many share their block, and so have a row to read.
  const std::uint64_t row_count = reachable_count - progress.block_count;
  const std::uint64_t max_rows_per_change =
      progress.round == 1 && shares_arrays(context.shard) ? kMaxRowsPerLabeledState : kMaxRowsPerChange;
  return progress.round <= kLastGatherRound && context.options.jump_mode != JumpMode::kForced &&
         is_converging_quickly(context.checkpoint, reachable_count) &&
         patches_per_row >= std::max(kMinPatchesPerRow, context.shard.shape.symbol_count / 2) &&
         (progress.round == 0 || row_count <= max_rows_per_change * totals.renumbered_size);
}

bool is_tree_profitable(const RefineContext& context, const RoundTotals& totals) {
  const std::uint64_t rank_count = context.shard.rank_count;
  return rank_count > 1 && fits_tree_round(totals) &&
         totals.touched_count <= context.options.narrow_state_count * rank_count &&
         totals.max_rank_touched_count <= kMaxTreeRankTouchedCount;
}

}  // namespace

// Rank 0 receives about 16 bytes per touched state, and every node forwards 3 or 4 bytes per change to all
// its children. At these limits, either takes less than half as long as a small exchange on hundreds of
// machines.
bool fits_tree_round(const RoundTotals& totals) {
  constexpr StateCount kMaxTouchedCount = 32768;
  constexpr StateCount kMaxRenumberedSize = 8192;
  constexpr StateCount kMaxSplitBlockCount = 1024;  // Their sizes travel down too.
  return totals.touched_count <= kMaxTouchedCount && totals.renumbered_size <= kMaxRenumberedSize &&
         totals.split_block_count <= kMaxSplitBlockCount;
}

RoundPlan choose_round_plan(const RefineContext& context, const RoundTotals& totals,
                            StateCount reachable_count) {
  return {.gathers_changes = is_gather_profitable(context, totals, reachable_count),
          .uses_tree = is_tree_profitable(context, totals),
          .split = choose_split_plan(context.shard, context.options, totals)};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
