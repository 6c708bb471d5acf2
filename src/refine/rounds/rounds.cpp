#include "refine/rounds/rounds.h"

#include "refine/hashing/hash_rounds.h"
#include "refine/index/row_sample.h"
#include "refine/jumps/jump_planner.h"
#include "refine/rounds/exchange_round.h"
#include "refine/rounds/propagation.h"
#include "refine/rounds/round_log.h"
#include "refine/rounds/tree_round.h"

namespace dfamin {
namespace {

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
      return Change{get_high(pair), BlockId(get_low(pair))};
    });
  }
}

/// The rounds of one epoch on one rank.
class Refinement {
 public:
  /// Collective.
  Refinement(const RefineContext& context, std::span<EdgeIndex> indexes,
             std::optional<Subscriptions> subscriptions, Partition partition, StateId reachable_count,
             IndexedBuffer<LocalIndex, std::uint64_t> trace_hashes)
      : context_(context),
        progress_(context.checkpoint.progress),
        indexes_(indexes),
        reachable_count_(reachable_count),
        partition_(context.shard, indexes, std::move(partition), progress_.block_count,
                   context.options.heavy_block_size),
        fingerprints_(std::in_place, context.shard, context.options, partition_.get_splittable_states()),
        propagator_(context, indexes, std::move(subscriptions), partition_, *fingerprints_),
        splitter_(context.options.heavy_block_size, partition_.get_block_table().lists_holders()),
        exchange_round_(context, partition_, splitter_),
        tree_round_(context, partition_, splitter_),
        jump_planner_(context),
        log_(context),
        trace_hashes_(std::move(trace_hashes)) {
    if (progress_.round > 0) {
      last_round_.pending =
          partition_.list_changes(BlockId(context.checkpoint.get_first_block(progress_.round - 1)));
      last_round_.totals.renumbered_count =
          all_reduce_value(context.shard.communicator, last_round_.pending.changes.size());
    }
    if (!choose_round_plan(context, last_round_.totals, reachable_count).gathers_changes)
      propagator_.index_edges();
  }

  /// Collective.
  void run_round() {
    const RoundPlan plan = choose_round_plan(context_, last_round_.totals, reachable_count_);

    // 1. Propagate.
    if (progress_.round == 0) {
      add_labels_and_traces();
    } else {
      propagator_.deliver_messages(std::move(last_round_.pending), plan);
    }
    if (jump_planner_.is_check_due()) {
      context_.shard.report_step({"jump"});
      jump_planner_.consider_jump({partition_, *fingerprints_, indexes_, propagator_.index_edges()}, log_);
    }

    // 2. Fingerprint.
    keys_.collect_keys(*fingerprints_, partition_.get_members(), partition_.get_layout());

    // 3. Split, and 4. number.
    Piggyback piggyback = log_.prepare_piggyback();
    std::optional<RoundResult> result;
    if (plan.uses_tree) result = tree_round_.split_blocks(keys_, piggyback);
    last_round_ = result ? std::move(*result) : exchange_round_.split_blocks(keys_, plan, piggyback);

    record_round(piggyback);
  }

  /// Collective. No other call may follow.
  Partition finish_rounds() {
    log_.flush_rounds();
    fingerprints_.reset();  // The copy reuses their memory.
    return partition_.copy_partition();
  }

 private:
  /// States with label 0 and no trace stay untouched, and so form the remainder of the root block.
  void add_labels_and_traces() {
    const IndexedBuffer<LocalIndex, std::uint64_t> hashes = std::move(trace_hashes_);
    context_.input.for_each_label(context_.shard, [&](LocalIndex index, Label label) {
      const std::uint64_t hash = hashes.empty() ? 0 : hashes[index];
      if (label != 0 || hash != 0)
        fingerprints_->add_value(partition_.get_position(context_.shard.get_state(index)), hash, label);
    });
  }

  void record_round(const Piggyback& piggyback) {
    if (context_.shard.profile.compresses_segments) {
      sort_changes(last_round_.pending.changes, context_.shard.chunk_bits);
      sort_changes(last_round_.pending.child_changes, context_.shard.chunk_bits);
    }
    partition_.finish_round(last_round_.totals.new_block_count);
    progress_.block_count = partition_.get_next_block();
    context_.checkpoint.block_counts.push_back(progress_.block_count);
    ++progress_.round;
    context_.report_phase(Phase::kRounds);
    log_.append_round(last_round_, piggyback);
  }

  const RefineContext& context_;
  Progress& progress_;
  std::span<EdgeIndex> indexes_;
  StateId reachable_count_;
  RankPartition partition_;
  std::optional<Fingerprints> fingerprints_;
  Propagator propagator_;
  RoundKeys keys_;
  Splitter splitter_;
  ExchangeRound exchange_round_;
  TreeRound tree_round_;
  JumpPlanner jump_planner_;
  RoundLog log_;
  RoundResult last_round_;
  IndexedBuffer<LocalIndex, std::uint64_t> trace_hashes_;  ///< Until round 0.
};

/// Puts all reachable states of `shard` in the root block.
Partition create_partition(const Shard& shard, const Bitmap& is_reachable) {
  Partition partition(shard.local_state_count);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    partition[index] = {.state = shard.get_state(index)};
    if (!is_reachable.test_bit(index)) continue;
    partition[index].block = kRootBlock;
    partition[index].size_class = SizeClass::kLight;
  }
  return partition;
}

/// A state with the mean in-degree has weight 1, and so can be recognized as alone in its block.
void assign_weights(const Shape& shape, const Subscriptions& subscriptions, Partition& partition) {
  constexpr std::uint64_t kMeanDegreesPerWeight = 4;
  // All weights together must fit a StateId.
  const std::uint64_t degree_per_weight =
      shape.symbol_count * std::max<std::uint64_t>(kMeanDegreesPerWeight,
                                                   shape.state_count / (kNoState - shape.state_count) + 1) +
      1;
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const std::uint32_t in_degree = subscriptions.get_in_degree(index);
    if (in_degree >= degree_per_weight) partition[index].weight = 1 + in_degree / degree_per_weight;
  }
}

bool is_stable(const Checkpoint& checkpoint, StateId reachable_count) {
  const Progress& progress = checkpoint.progress;
  return progress.round > 0 && (progress.block_count == reachable_count ||
                                progress.block_count == checkpoint.get_first_block(progress.round - 1));
}

}  // namespace

Partition run_rounds(const RefineContext& context, const Bitmap& is_reachable,
                     std::vector<EdgeIndex>& indexes) {
  const Shard& shard = context.shard;
  context.report_phase(Phase::kIndex);
  Partition partition = create_partition(shard, is_reachable);
  const auto reachable_count = all_reduce_value<StateId>(
      shard.communicator, std::ranges::count(partition, kRootBlock, &Member::block));
  if (context.checkpoint.progress.round > 0) replay_log(context, partition);
  if (is_stable(context.checkpoint, reachable_count)) return partition;

  update_edge_indexes(shard, context.input, indexes);
  // The rounds of an input with random targets may never need an index, and its in-degrees differ little.
  std::optional<Subscriptions> subscriptions;
  IndexedBuffer<LocalIndex, std::uint64_t> trace_hashes;
  if (has_shared_targets(context)) {
    subscriptions = build_subscriptions(context, indexes);
    assign_weights(shard.shape, *subscriptions, partition);
    if (context.checkpoint.progress.round == 0 &&
        shard.shape.state_count >= context.options.min_hashed_state_count)
      trace_hashes = run_hash_rounds(context, indexes, *subscriptions);
  }
  Refinement refinement(context, indexes, std::move(subscriptions), std::move(partition), reachable_count,
                        std::move(trace_hashes));
  context.report_phase(Phase::kRounds);
  while (!is_stable(context.checkpoint, reachable_count)) refinement.run_round();
  return refinement.finish_rounds();
}

}  // namespace dfamin
