#include "refine/rounds/rounds.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "refine/index/row_sample.h"
#include "refine/jumps/jump_planner.h"
#include "refine/rounds/exchange_round.h"
#include "refine/rounds/propagation.h"
#include "refine/rounds/tree_round.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A round with a key for every this many states is the peak of the memory usage.
constexpr StateCount kMaxPeakKeySpacing = 6;

bool is_stable(const Checkpoint& checkpoint, StateCount reachable_count) {
  const Progress& progress = checkpoint.progress;
  return progress.round > 0 && (progress.block_count == reachable_count ||
                                progress.block_count == checkpoint.get_first_block(progress.round - 1));
}

/// The rounds of one epoch on one rank.
class Refinement {
 public:
  /// Collective.
  Refinement(const RefineContext& context, std::span<EdgeIndex> indexes,
             std::optional<Subscriptions> subscriptions, RankPartition& partition, StateCount reachable_count)
      : context_(context),
        progress_(context.checkpoint.progress),
        indexes_(indexes),
        reachable_count_(reachable_count),
        partition_(partition),
        fingerprints_(context.shard, context.options, partition.get_splittable_states()),
        propagator_(context, indexes, std::move(subscriptions), partition, fingerprints_),
        collector_(partition, context.options),
        log_(context),
        scope_{context.shard, context.options, progress_, partition, grouper_, log_},
        tree_round_(scope_),
        jump_planner_(context) {
    if (progress_.round > 0) {
      last_round_.pending.changes =
          partition_.list_changes(BlockId(context.checkpoint.get_first_block(progress_.round - 1)));
      last_round_.totals.renumbered_size =
          all_reduce_value(context.shard.communicator, last_round_.pending.changes.size());
    }
    if (!choose_round_plan(context, last_round_.totals, reachable_count).gathers_changes)
      propagator_.index_edges();
  }

  /// Collective.
  void run_round() {
    const RoundPlan plan = choose_round_plan(context_, last_round_.totals, reachable_count_);
    // 1. Propagate, and 2. fingerprint.
    RoundKeys keys = progress_.round == 0 ? collect_initial_keys() : collect_keys(plan);
    if (keys.key_count > context_.shard.local_state_count / kMaxPeakKeySpacing) release_memory();
    // 3. Split, and 4. number.
    last_round_ = split_blocks(std::move(keys), plan);
    record_round();
  }

  /// Collective.
  void flush_log() { log_.flush_rounds(); }

 private:
  /// States with label 0 stay untouched, and so form the remainder of the root block.
  RoundKeys collect_initial_keys() {
    std::array<StateFingerprint, Fingerprints::kMaxBatchSize> states;
    std::size_t count = 0;
    context_.input.for_each_label(context_.shard, [&](LocalIndex index, Label label) {
      const Uint128 sum = fingerprints_.hash_label(label);
      const Position position = partition_.get_local_position(index);
      states[count] = StateFingerprint::truncate_sum(sum, position);
      if (sum != 0 && partition_.get_splittable_states().get_bitmap().test_bit(position)) ++count;
      if (count == states.size()) collector_.add_states({states.data(), std::exchange(count, 0)});
    });
    collector_.add_states({states.data(), count});
    return collector_.take_keys();
  }

  RoundKeys collect_keys(const RoundPlan& plan) {
    propagator_.deliver_messages(std::move(last_round_.pending), plan);
    if (jump_planner_.is_check_due()) {
      jump_planner_.consider_jump({partition_, fingerprints_, indexes_, propagator_.index_edges()}, log_);
    }
    return collector_.drain_keys(fingerprints_);
  }

  /// The keys fragment the freed fingerprints, whose next allocation then takes fresh pages. So freeing them
  /// lowers the peak only where the allocator purges: near the memory limit.
  void release_memory() {
    std::uint64_t ample_bytes =
        context_.input.get_memory_bytes() + 2 * kRoundBytesPerState * context_.shard.local_state_count;
    for (const EdgeIndex& edges : indexes_) ample_bytes += edges.get_memory_bytes();
    if (context_.shard.memory.budget_bytes < ample_bytes) fingerprints_.release_memory();
    partition_.release_memory();
  }

  RoundResult split_blocks(RoundKeys keys, const RoundPlan& plan) {
    Piggyback piggyback = log_.prepare_piggyback();
    std::optional<RoundResult> result;
    if (plan.uses_tree) result = tree_round_.split_blocks(keys, piggyback);
    if (!result) result = run_exchange_round(scope_, std::move(keys), plan, piggyback);
    log_.receive_piggyback(std::move(piggyback));
    return std::move(*result);
  }

  void record_round() {
    const StateCount new_block_count = last_round_.totals.new_block_count;
    if (std::uint64_t{progress_.block_count} + new_block_count > reachable_count_) {
      throw VerificationError(
          fmt::format("corrupt computation: round {} adds {} blocks to {}, for {} reachable states",
                      progress_.round, new_block_count, progress_.block_count, reachable_count_));
    }
    context_.checkpoint.block_counts.push_back(progress_.block_count += new_block_count);
    ++progress_.round;
    context_.report_phase(Phase::kRounds);
    log_.finish_rounds(last_round_.pending.all_changes ? 0 : StateCount{last_round_.totals.renumbered_size});
  }

  const RefineContext& context_;
  Progress& progress_;
  std::span<EdgeIndex> indexes_;
  StateCount reachable_count_;
  RankPartition& partition_;
  Fingerprints fingerprints_;
  Propagator propagator_;
  KeyCollector collector_;
  KeyGrouper grouper_;
  RoundLog log_;
  RoundScope scope_;
  TreeRound tree_round_;
  JumpPlanner jump_planner_;
  RoundResult last_round_;
};

/// Collective. Returns the partition after the rounds of the checkpoint.
Partition restore_partition(const RefineContext& context, const Bitmap& is_reachable,
                            StateCount reachable_count) {
  const SizeClass root_class =
      reachable_count < context.options.heavy_block_size ? SizeClass::kLight : SizeClass::kHeavy;
  Partition partition(context.shard.local_state_count);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const StateId state = context.shard.get_state(index);
    partition[index] = is_reachable.test_bit(index) ? StateBlock{state, kRootBlock, kNoBlock, root_class}
                                                    : StateBlock{state};
  }
  if (context.checkpoint.progress.round > 0) replay_log(context, partition);
  return partition;
}

/// Collective.
StateId count_reachable_states(const Shard& shard, const Bitmap& is_reachable) {
  StateCount count = 0;
  for (LocalIndex index{}; index < shard.local_state_count; ++index)
    count += is_reachable.test_bit(index) ? 1 : 0;
  return all_reduce_value(shard.communicator, count);
}

}  // namespace

Partition run_rounds(const RefineContext& context, const Bitmap& is_reachable,
                     std::vector<EdgeIndex>& indexes) {
  const Shard& shard = context.shard;
  context.report_phase(Phase::kIndex);
  const StateCount reachable_count = count_reachable_states(shard, is_reachable);
  if (is_stable(context.checkpoint, reachable_count))
    return restore_partition(context, is_reachable, reachable_count);

  update_edge_indexes(shard, context.input, indexes);
  // The rounds of an input with random targets may never need an index, and its in-degrees differ little.
  std::optional<Subscriptions> subscriptions;
  if (has_shared_targets(context)) subscriptions = build_subscriptions(context, indexes);
  RankPartition partition(context, indexes, subscriptions ? &*subscriptions : nullptr,
                          restore_partition(context, is_reachable, reachable_count));
  {
    Refinement refinement(context, indexes, std::move(subscriptions), partition, reachable_count);
    context.report_phase(Phase::kRounds);
    while (!is_stable(context.checkpoint, reachable_count)) refinement.run_round();
    refinement.flush_log();
  }
  return partition.copy_partition();  // In the memory that the refinement has freed.
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
