#include "refine/rounds/rounds.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "refine/hashing/hash_rounds.h"
#include "refine/index/row_sample.h"
#include "refine/jumps/jump_planner.h"
#include "refine/rounds/exchange_round.h"
#include "refine/rounds/propagation.h"
#include "refine/rounds/round_batch.h"
#include "refine/rounds/tree_round.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A round with a key for every this many states is the peak of the memory usage.
constexpr StateCount kMaxPeakKeySpacing = 6;

using TraceHashes = IndexedBuffer<LocalIndex, std::uint64_t>;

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
             std::optional<Subscriptions> subscriptions, RankPartition& partition, StateCount reachable_count,
             TraceHashes trace_hashes, Buffer<StateId> logged_pivots)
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
        jump_planner_(context),
        trace_hashes_(std::move(trace_hashes)),
        logged_pivots_(std::move(logged_pivots)) {
    if (progress_.round > 0) {
      last_round_.pending.changes =
          partition_.list_changes(BlockId(context.checkpoint.get_first_block(progress_.round - 1)));
      last_round_.totals.renumbered_size =
          all_reduce_value(context.shard.communicator, last_round_.pending.changes.size());
    }
    if (!choose_round_plan(context, last_round_.totals, reachable_count).gathers_changes)
      propagator_.index_edges();
  }

  /// Collective. Runs one round, or a batch of them.
  void run_round() {
    const RoundPlan plan = choose_round_plan(context_, last_round_.totals, reachable_count_);
    const std::uint32_t max_round_count = get_max_round_count();
    const bool tries_batch = max_round_count > 1;
    RoundKeys keys;
    BatchResult batch;
    if (tries_batch) {
      batch = run_batch(max_round_count, keys);
    } else {
      // 1. Propagate, and 2. fingerprint.
      keys = progress_.round == 0 ? collect_initial_keys() : collect_keys(plan);
    }
    const std::uint32_t batched_round_count = narrow_cast(batch.new_block_counts.size());
    if (batched_round_count == 0) {
      if (keys.key_count > context_.shard.local_state_count / kMaxPeakKeySpacing) release_memory();
      // 3. Split, and 4. number.
      batch.last_round = split_blocks(std::move(keys), plan);
      batch.new_block_counts = {batch.last_round.totals.new_block_count};
    }
    record_rounds(std::move(batch), tries_batch ? std::optional(batched_round_count) : std::nullopt);
  }

  /// Collective.
  void flush_log() { log_.flush_rounds(); }

 private:
  /// A batch ends before the next round that may jump.
  std::uint32_t get_max_round_count() const {
    if (!is_batch_due(context_) || jump_planner_.get_next_check_round() <= progress_.round) return 1;
    return std::min(kMaxBatchRoundCount, jump_planner_.get_next_check_round() - progress_.round);
  }

  BatchResult run_batch(std::uint32_t max_round_count, RoundKeys& keys) {
    if (!hot_states_) {
      hot_states_.emplace(context_, indexes_, propagator_.index_edges(), partition_,
                          std::exchange(logged_pivots_, {}));
    }
    return run_round_batch(scope_,
                           {propagator_, *hot_states_, fingerprints_, collector_, max_round_count,
                            is_election_due(context_.checkpoint)},
                           std::move(last_round_.pending), keys);
  }

  /// States with label 0 and no trace stay untouched, and so form the remainder of the root block.
  RoundKeys collect_initial_keys() {
    const TraceHashes hashes = std::move(trace_hashes_);
    std::array<StateFingerprint, Fingerprints::kMaxBatchSize> states;
    std::size_t count = 0;
    context_.input.for_each_label(context_.shard, [&](LocalIndex index, Label label) {
      const Uint128 sum = fingerprints_.hash_label_and_trace(label, hashes.empty() ? 0 : hashes[index]);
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

  /// `batched_round_count` is set if a batch was tried.
  void record_rounds(BatchResult rounds, std::optional<std::uint32_t> batched_round_count) {
    last_round_ = std::move(rounds.last_round);
    for (const StateCount new_block_count : rounds.new_block_counts) {
      if (is_stable(context_.checkpoint, reachable_count_)) break;  // A batch notices that only at its end.
      if (std::uint64_t{progress_.block_count} + new_block_count > reachable_count_) {
        throw VerificationError(
            fmt::format("corrupt computation: round {} adds {} blocks to {}, for {} reachable states",
                        progress_.round, new_block_count, progress_.block_count, reachable_count_));
      }
      context_.checkpoint.block_counts.push_back(progress_.block_count += new_block_count);
      ++progress_.round;
    }
    schedule_after_round(context_.checkpoint, last_round_.totals);
    if (batched_round_count) {
      schedule_after_batch(context_.checkpoint, *batched_round_count, rounds.totals.propagation_cost,
                           hot_states_->get_total_count());
    }
    context_.report_phase(Phase::kRounds);
    const StateCount renumbered_size =
        last_round_.pending.all_changes ? 0 : StateCount{last_round_.totals.renumbered_size};
    log_.finish_rounds(std::max<std::uint64_t>(renumbered_size, rounds.totals.touched_count));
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
  TraceHashes trace_hashes_;             ///< Until round 0.
  Buffer<StateId> logged_pivots_;        ///< Until the first batch.
  std::optional<HotStates> hot_states_;  ///< From the first batch on.
};

/// Collective. Returns the partition after the rounds of the checkpoint, and the pivots of this rank.
std::pair<Partition, Buffer<StateId>> restore_partition(const RefineContext& context,
                                                        const Bitmap& is_reachable,
                                                        StateCount reachable_count) {
  const SizeClass root_class =
      reachable_count < context.options.heavy_block_size ? SizeClass::kLight : SizeClass::kHeavy;
  Partition partition(context.shard.local_state_count);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const StateId state = context.shard.get_state(index);
    partition[index] = is_reachable.test_bit(index) ? StateBlock{state, kRootBlock, kNoBlock, root_class}
                                                    : StateBlock{state};
  }
  Buffer<StateId> pivots;
  if (context.checkpoint.progress.round > 0) pivots = replay_log(context, partition);
  return {std::move(partition), std::move(pivots)};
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
    return restore_partition(context, is_reachable, reachable_count).first;

  update_edge_indexes(shard, context.input, indexes);
  // The rounds of an input with random targets may never need an index, and its in-degrees differ little.
  std::optional<Subscriptions> subscriptions;
  TraceHashes trace_hashes;
  if (has_shared_targets(context)) {
    subscriptions = build_subscriptions(context, indexes);
    if (context.checkpoint.progress.round == 0 &&
        shard.shape.state_count >= context.options.min_hashed_state_count)
      trace_hashes = run_hash_rounds(context, indexes, *subscriptions);
  }
  auto [members, pivots] = restore_partition(context, is_reachable, reachable_count);
  RankPartition partition(context, indexes, subscriptions ? &*subscriptions : nullptr, std::move(members));
  {
    Refinement refinement(context, indexes, std::move(subscriptions), partition, reachable_count,
                          std::move(trace_hashes), std::move(pivots));
    context.report_phase(Phase::kRounds);
    while (!is_stable(context.checkpoint, reachable_count)) refinement.run_round();
    refinement.flush_log();
  }
  return partition.copy_partition();  // In the memory that the refinement has freed.
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
