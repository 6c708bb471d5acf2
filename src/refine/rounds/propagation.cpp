#include "refine/rounds/propagation.h"

#include "refine/index/forward_edges.h"
#include "refine/split/mixed_exchange.h"
#include "shard/distributed_array.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Lookups in shared memory need no large batch, so their buffers can stay in the cache.
constexpr std::size_t kCachedTargetCount = 8192;

/// Appends `changes` to the messages for their subscribers, and subtracts the copies from `copy_budget`.
/// Stops once that is spent, and returns the changes that are left. The cache misses of each loop overlap.
std::span<const ChildChange> distribute_changes(const Shard& shard, const Subscriptions& subscriptions,
                                                std::span<const ChildChange> changes,
                                                std::int64_t& copy_budget, Outbox<ChildChange>& outbox) {
  if (shard.rank_count == 1) outbox[0].append(std::exchange(changes, {}));
  std::array<LocalIndex, 64> indexes;
  while (!changes.empty() && copy_budget > 0) {
    const std::size_t group_size = std::min(indexes.size(), changes.size());
    for (std::size_t item = 0; item < group_size; ++item) {
      indexes[item] = shard.placement.locate_state(changes[item].state).index;
      subscriptions.prefetch_list(indexes[item]);
    }
    for (std::size_t item = 0; item < group_size; ++item) {
      subscriptions.for_each_subscriber(indexes[item], [&](Rank rank) {
        outbox[rank].push_back(changes[item]);
        --copy_budget;
      });
    }
    changes = changes.subspan(group_size);
  }
  return changes;
}

}  // namespace

ChangePropagator::ChangePropagator(const RefineContext& context, std::span<EdgeIndex> indexes,
                                   std::optional<Subscriptions> subscriptions, RankPartition& partition,
                                   Fingerprints& fingerprints)
    : context_(context),
      indexes_(indexes),
      partition_(partition),
      fingerprints_(fingerprints),
      subscriptions_(std::move(subscriptions)) {
  if (subscriptions_) fingerprints_.attach_indexes(indexes_);
}

const Subscriptions& ChangePropagator::index_edges() {
  if (!subscriptions_) {
    subscriptions_ = build_subscriptions(context_, indexes_);
    subscriptions_->release_in_degrees();
    fingerprints_.attach_indexes(indexes_);
  }
  return *subscriptions_;
}

void ChangePropagator::deliver_messages(PendingMessages pending, const RoundPlan& plan) {
  if (plan.gathers_changes && !subscriptions_) {
    gather_changes(std::exchange(pending.changes, {}));
  } else {
    index_edges();
    if (pending.all_changes) return fingerprints_.add_changes(*pending.all_changes);
  }
  send_messages(std::move(pending.changes), std::move(pending.member_counts));
}

/// A plain Moore round, in which each state reads the blocks of its targets. The fingerprints equal those
/// that the edge index gives.
void ChangePropagator::gather_changes(const ChangePages& changes) {
  const Shard& shard = context_.shard;
  const std::size_t symbol_count = shard.shape.symbol_count;
  const DistributedArray<StateId> child_indexes(shard);
  for (const Chunk& chunk : shard.chunks) std::ranges::fill(child_indexes.select_range(chunk), 0);
  for (const Buffer<ChildChange>& page : changes) {
    for (const auto [state, child_index] : page)
      child_indexes
          .get_memory()[child_indexes.is_shared() ? state
                                                  : StateId{shard.placement.locate_state(state).index}] =
          child_index;
  }
  child_indexes.synchronize_ranks();

  const auto get_position = [&](LocalIndex index) { return partition_.get_position(shard.get_state(index)); };
  const auto is_selected = [&](LocalIndex index) {
    return partition_.get_splittable_states().get_bitmap().test_bit(get_position(index));
  };
  Buffer<Position> positions;
  Buffer<StateId> targets;
  Buffer<StateId> values;
  const auto add_rows = [&] {
    child_indexes.read_values(targets, values);
    for (std::size_t row = 0; row < positions.size(); ++row)
      fingerprints_.add_row(positions[row], std::span(values).subspan(row * symbol_count, symbol_count));
    positions.clear();
    targets.clear();
  };
  for (const std::span<const Chunk> chunks : plan_balanced_batches(
           shard, context_.input.estimate_chunk_count(context_.options.batch_record_count))) {
    for_each_row(context_, chunks, is_selected, [&](LocalIndex index, std::span<const StateId> row) {
      positions.push_back(get_position(index));
      targets.append(row);
      if (child_indexes.is_shared() && targets.size() >= kCachedTargetCount) add_rows();
    });
    add_rows();
  }
}

void ChangePropagator::send_messages(ChangePages changes, Outbox<BlockMemberCount> member_counts) {
  const Shard& shard = context_.shard;
  if (shard.rank_count == 1) {
    for (const Buffer<ChildChange>& page : std::exchange(changes, {})) fingerprints_.add_changes(page);
  }
  auto page = changes.begin();
  std::span<const ChildChange> unsent_changes;  // Of `page`, if some are sent.
  for (bool has_more = true; has_more;) {
    Outbox<ChildChange> change_messages(shard.rank_count);
    for (std::int64_t copy_budget = context_.options.batch_record_count;
         page != changes.end() && copy_budget > 0;) {
      if (unsent_changes.empty()) unsent_changes = *page;
      unsent_changes =
          distribute_changes(shard, *subscriptions_, unsent_changes, copy_budget, change_messages);
      if (unsent_changes.empty()) *page++ = {};
    }
    Outbox<BlockMemberCount> count_messages = std::exchange(member_counts, {});
    count_messages.resize(shard.rank_count);
    const Summary summary{page == changes.end() ? 0U : 1U};
    has_more = sum_summaries(exchange_mixed_records(shard, summary, change_messages, count_messages), 0) != 0;
    fingerprints_.add_changes(concatenate_messages(std::move(change_messages)));
    for (const Buffer<BlockMemberCount>& message : count_messages)
      partition_.get_block_table().add_blocks(message);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
