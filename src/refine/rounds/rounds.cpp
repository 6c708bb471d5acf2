#include "refine/rounds/rounds.h"

#include "refine/jumps/jump_planner.h"
#include "refine/rounds/exchange_round.h"
#include "refine/rounds/gather_round.h"
#include "refine/rounds/propagation.h"
#include "refine/rounds/round_log.h"
#include "refine/rounds/tree_round.h"

namespace dfamin {
namespace {

/// States with label 0 stay untouched, and so form the remainder of the root block.
void add_labels(const RefineContext& context, RoundState& state) {
  for (const Chunk& chunk : context.shard.chunks) {
    context.input.for_each_piece_head(chunk, [&](StateId first_state, const PackedRows& rows) {
      for (StateId row = 0; row < rows.get_row_count(); ++row) {
        if (rows.labels[row] != 0)
          state.fingerprints.add_value(state.get_position(first_state + row), rows.labels[row]);
      }
    });
  }
}

/// Collective. Adds the last round's changes to the fingerprints of their predecessors.
void deliver_changes(const RefineContext& context, RoundState& state) {
  if (!state.is_indexed) {
    if (is_gather_profitable(context, state)) {
      gather_changes(context, state);
    } else {
      state.index_edges(context.input);
    }
  }
  propagate_changes(state);
}

/// Ascending states compress best. The changes of a wide round are grouped by chunk already, so it is enough
/// to sort short ranges of whole chunks.
void sort_changes(std::span<Change> changes, unsigned chunk_bits) {
  constexpr std::size_t kMinRangeSize = 256;
  Buffer<std::uint64_t> pairs;
  for (; !changes.empty(); changes = changes.subspan(pairs.size())) {
    pairs.clear();
    for (const Change change : changes) {
      if (pairs.size() >= kMinRangeSize && (change.state ^ get_high(pairs.back())) >> chunk_bits != 0) break;
      pairs.push_back(pack_pair(change.state, change.block));
    }
    sort_keys(pairs);
    std::ranges::transform(pairs, changes.begin(), [](std::uint64_t pair) {
      return Change{get_high(pair), get_low(pair)};
    });
  }
}

}  // namespace

Partition run_rounds(const RefineContext& context, const Bitmap& is_reachable,
                     std::vector<EdgeIndex>& indexes) {
  const Shard& shard = context.shard;
  Checkpoint& checkpoint = context.checkpoint;
  Progress& progress = checkpoint.progress;
  context.report_phase(Phase::kIndex);

  Partition partition(shard.local_state_count);
  StateId reachable_count = 0;
  for (LocalIndex index = 0; index < partition.size(); ++index) {
    partition[index] = {.state = shard.get_state(index)};
    if (!is_reachable.test_bit(index)) continue;
    partition[index].block = 0;
    partition[index].size_class = SizeClass::kLight;
    ++reachable_count;
  }
  reachable_count = all_reduce_value(shard.communicator, reachable_count);
  if (progress.round > 0) replay_log(context, partition);
  const auto is_stable = [&] {
    return progress.round > 0 && (progress.block_count == reachable_count ||
                                  progress.block_count == checkpoint.get_first_block(progress.round - 1));
  };
  if (is_stable()) return partition;

  update_edge_indexes(shard, context.input, indexes);
  RoundState state(shard, indexes, context.options, std::exchange(partition, {}),
                   checkpoint.get_first_block(std::max(progress.round, 1U) - 1), progress.block_count);
  if (!may_gather(context)) state.index_edges(context.input);
  if (progress.round == 0) add_labels(context, state);
  context.report_phase(Phase::kRounds);

  RoundLog log(context);
  ExchangeRound exchange_round(state);
  TreeRound tree_round(state);
  bool prefers_tree = false;
  if (progress.round == 0) state.backlog = Backlog::kNone;
  while (!is_stable()) {
    if (state.backlog == Backlog::kHoldingsAndChanges ||
        (state.backlog == Backlog::kHoldings && (prefers_tree || !exchange_round.can_carry_holdings()))) {
      deliver_changes(context, state);
    }
    state.changes.clear();
    consider_jump(context, state, log);
    state.round_keys.collect_keys(state.fingerprints, state.members, state.layout);

    const RoundFlags flags = log.poll_flags();
    const std::optional<RoundTotals> tree_totals =
        prefers_tree && state.is_indexed ? tree_round.split_blocks(flags) : std::nullopt;
    const RoundTotals totals =
        tree_totals ? *tree_totals : exchange_round.split_blocks(flags, log.get_messages());
    if (!tree_totals) tree_round.invalidate_sizes();
    if (shard.profile.compresses_segments) {
      sort_changes(std::span(state.changes).first(state.unsent_change_count), shard.chunk_bits);
      sort_changes(std::span(state.changes).subspan(state.unsent_change_count), shard.chunk_bits);
    }
    prefers_tree = tree_round.is_profitable(totals);

    state.block_count += totals.new_block_count;
    checkpoint.block_counts.push_back(state.block_count);
    progress.block_count = state.block_count;
    ++progress.round;
    context.report_phase(Phase::kRounds);
    log.append_round(state.changes, tree_totals ? &tree_round.get_changes() : nullptr, totals,
                     !prefers_tree && exchange_round.can_carry_holdings());
  }
  log.flush_rounds();
  return state.take_partition();
}

}  // namespace dfamin
