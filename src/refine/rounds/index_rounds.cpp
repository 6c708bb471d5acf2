#include "refine/rounds/index_rounds.h"

#include "refine/jumps/jump_planner.h"
#include "refine/rounds/propagation.h"
#include "refine/rounds/restored_partition.h"
#include "refine/rounds/tree_round.h"
#include "refine/split/splitter.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A round with a key for every this many states is the peak of the memory usage.
constexpr StateCount kMaxPeakKeySpacing = 6;
/// The hardware prefetcher follows states that are this close together.
constexpr std::size_t kMaxDenseSpacing = 2;
/// The part of kRoundBytesPerState that cannot spill: the partition, the block table, the fingerprints, the
/// subscriptions and the changes.
constexpr std::uint64_t kResidentBytesPerState = scale_to_id_width(48);

/// Collective.
ChangePages restore_changes(const RefineContext& context, const Partition& partition) {
  constexpr std::size_t kPageChangeCount = 1U << 16;
  ChangePages changes;
  find_child_indexes(context, partition, [&](LocalIndex index, StateId child_index) {
    if (changes.empty() || changes.back().size() == kPageChangeCount) changes.emplace_back();
    changes.back().push_back({context.shard.get_state(index), child_index});
  });
  return changes;
}

class IndexRounds {
 public:
  /// Collective. `changes` are those of the last round.
  IndexRounds(RoundSequence& rounds, std::span<EdgeIndex> indexes, std::optional<Subscriptions> subscriptions,
              RankPartition& partition, ChangePages changes)
      : rounds_(rounds),
        context_(rounds.context),
        indexes_(indexes),
        partition_(partition),
        splitter_(context_, partition.get_block_table()),
        fingerprints_(context_.shard, splitter_.coefficients, partition.get_splittable_states()),
        propagator_(context_, indexes, std::move(subscriptions), partition, fingerprints_),
        tree_round_(rounds, partition, splitter_.grouper),
        jump_planner_(context_) {
    if (rounds.get_round() > 0) {
      StateCount change_count = 0;
      for (const Buffer<ChildChange>& page : changes) change_count += page.size();
      last_round_.totals.renumbered_size = all_reduce_value(context_.shard.communicator, change_count);
      last_round_.pending.changes = std::move(changes);
    }
    if (!choose_round_plan(context_, last_round_.totals, rounds.reachable_count).gathers_changes)
      propagator_.index_edges();
  }

  /// Collective.
  void run_round() {
    const RoundPlan plan = choose_round_plan(context_, last_round_.totals, rounds_.reachable_count);
    // 1. Propagate, and 2. fingerprint.
    if (rounds_.get_round() > 0) add_fingerprints(plan);
    RoundKeys keys = collect_keys();
    if (keys.key_count > context_.shard.local_state_count / kMaxPeakKeySpacing) release_memory();
    // 3. Split, and 4. number.
    last_round_ = split_blocks(std::move(keys), plan);
    rounds_.finish_records([&](LocalIndex index) { return partition_.get_state_block(index).block; });
    rounds_.finish_round(
        last_round_.totals.new_block_count,
        last_round_.pending.all_changes ? 0 : StateCount{last_round_.totals.renumbered_size});
  }

 private:
  void add_fingerprints(const RoundPlan& plan) {
    propagator_.deliver_messages(std::move(last_round_.pending), plan);
    if (jump_planner_.is_check_due())
      jump_planner_.consider_jump(
          {partition_, fingerprints_, indexes_, propagator_.index_edges(), rounds_.recorder}, rounds_.log);
  }

  RoundKeys collect_keys() {
    const std::span<const BlockMembership> members = partition_.get_members();
    const auto get_member = [members](Position position) {
      const BlockMembership member = members[position];
      return KeyMember{member.block, member.size_class == SizeClass::kHeavy, member.get_weighted_size()};
    };
    if (rounds_.get_round() == 0) {
      limit_held_keys();
      const auto find_position = [&](LocalIndex index) {
        const Position position = partition_.get_local_position(index);
        return can_split(members[position].size_class) ? std::optional(position) : std::nullopt;
      };
      return splitter_.collect_label_keys(context_.input, find_position, get_member);
    }
    limit_held_keys();
    fingerprints_.drain_states([&](std::span<const StateFingerprint> states) {
      if (states.empty()) return;
      if (states.back().position - states.front().position > kMaxDenseSpacing * states.size()) {
        for (const StateFingerprint& state : states) prefetch_to_l2(&members[state.position]);
      }
      splitter_.collector.add_states(states, get_member);
    });
    return splitter_.collector.take_keys();
  }

  /// The rows and the index, and `bytes_per_state`.
  std::uint64_t count_memory_bytes(std::uint64_t bytes_per_state) const {
    std::uint64_t bytes =
        context_.input.get_memory_bytes() + bytes_per_state * context_.shard.local_state_count;
    for (const EdgeIndex& edges : indexes_) bytes += edges.get_memory_bytes();
    return bytes;
  }

  void limit_held_keys() {
    if (context_.shard.memory.scratch_space != nullptr)
      splitter_.store.set_used_bytes(count_memory_bytes(kResidentBytesPerState));
  }

  /// The keys fragment the freed fingerprints, whose next allocation then takes fresh pages. So freeing them
  /// lowers the peak only where the allocator purges: near the memory limit.
  void release_memory() {
    constexpr std::uint64_t kAmpleBytesPerState = 192;
    if (context_.shard.memory.budget_bytes < count_memory_bytes(kAmpleBytesPerState))
      fingerprints_.release_memory();
    partition_.release_memory();
  }

  RoundResult split_blocks(RoundKeys keys, const RoundPlan& plan) {
    Piggyback piggyback = rounds_.log.prepare_piggyback();
    std::optional<RoundResult> result;
    if (plan.uses_tree) result = tree_round_.split_blocks(keys, piggyback);
    if (!result) result = split_at_owners(std::move(keys), plan.split, piggyback);
    rounds_.log.receive_piggyback(std::move(piggyback));
    return std::move(*result);
  }

  RoundResult split_at_owners(RoundKeys keys, SplitPlan plan, Piggyback& piggyback) {
    BlockSplit split(splitter_.scope, std::move(keys), plan, rounds_.get_next_block(), {}, piggyback);
    RoundResult result{split.get_totals(), {.member_counts = split.take_member_counts()}};
    const auto record_changes = [&](std::span<const BlockMemberUpdate> updates,
                                    std::span<const ChildChange> changes) {
      rounds_.log.append_updates(updates);
      result.pending.changes.emplace_back(changes);
    };
    partition_.move_remainders(split.get_remainder_moves(), split.get_keys(), record_changes);
    split.apply_assignments([&](std::span<TouchedState> states, std::span<const Assignment> assignments) {
      partition_.apply_assignments(states, assignments, record_changes);
    });
    return result;
  }

  RoundSequence& rounds_;
  const RefineContext& context_;
  std::span<EdgeIndex> indexes_;
  RankPartition& partition_;
  Splitter splitter_;
  Fingerprints fingerprints_;
  ChangePropagator propagator_;
  TreeRound tree_round_;
  JumpPlanner jump_planner_;
  RoundResult last_round_;
};

}  // namespace

Partition run_index_rounds(RoundSequence& rounds, absl::FunctionRef<Partition()> get_partition,
                           std::vector<EdgeIndex>& indexes) {
  const RefineContext& context = rounds.context;
  context.report_phase(Phase::kIndex);
  update_edge_indexes(context.shard, context.input, indexes);
  // The rounds of an input with random targets may never need an index, and its in-degrees differ little.
  std::optional<Subscriptions> subscriptions;
  if (context.input.has_shared_targets()) subscriptions = build_subscriptions(context, indexes);
  Partition members = get_partition();
  ChangePages changes = restore_changes(context, members);
  RankPartition partition(context, indexes, subscriptions ? &*subscriptions : nullptr, members);
  members = {};
  if (subscriptions) subscriptions->release_in_degrees();
  {
    IndexRounds index_rounds(rounds, indexes, std::move(subscriptions), partition, std::move(changes));
    context.report_phase(Phase::kRounds);
    while (!rounds.is_stable()) index_rounds.run_round();
    rounds.log.flush_rounds();
  }
  return partition.copy_partition();  // In the memory that the rounds have freed.
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
