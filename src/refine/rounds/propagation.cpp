#include "refine/rounds/propagation.h"

#include "refine/index/forward_edges.h"
#include "shard/distributed_array.h"

namespace dfamin {
namespace {

// Changes and member counts share an exchange. A message is member counts, then changes, then a trailer with
// the number of member counts; or it is empty.
static_assert(sizeof(BlockMemberCount) == sizeof(Change));

constexpr std::size_t kGroupSize = 64;
/// Lookups in shared memory need no large batch, so their buffers can stay in the cache.
constexpr std::size_t kCachedTargetCount = 8192;

}  // namespace

Propagator::Propagator(const RefineContext& context, std::span<EdgeIndex> indexes,
                       std::optional<Subscriptions> subscriptions, RankPartition& partition,
                       Fingerprints& fingerprints)
    : context_(context),
      indexes_(indexes),
      partition_(partition),
      fingerprints_(fingerprints),
      subscriptions_(std::move(subscriptions)) {
  if (subscriptions_) fingerprints_.attach_indexes(indexes_);
}

const Subscriptions& Propagator::index_edges() {
  if (!subscriptions_) {
    subscriptions_ = build_subscriptions(context_, indexes_);
    fingerprints_.attach_indexes(indexes_);
  }
  return *subscriptions_;
}

void Propagator::deliver_messages(PendingMessages pending, const RoundPlan& plan) {
  if (plan.gathers_changes && !subscriptions_) {
    gather_changes(pending.child_changes);
    return send_messages({}, std::move(pending.member_counts));
  }
  index_edges();
  if (pending.all_changes) return fingerprints_.add_changes(pending.all_child_changes);
  send_messages(pending.child_changes, std::move(pending.member_counts));
}

/// A plain Moore round, in which each state reads the blocks of its targets. The fingerprints equal those
/// that the edge index gives.
void Propagator::gather_changes(std::span<const Change> changes) {
  const Shard& shard = context_.shard;
  const std::size_t symbol_count = shard.shape.symbol_count;
  const DistributedArray<BlockId> new_blocks(shard);
  for (const Chunk& chunk : shard.chunks) std::ranges::fill(new_blocks.select_range(chunk), kRootBlock);
  for (const auto [state, block] : changes)
    new_blocks.get_memory()[new_blocks.is_shared() ? state : shard.placement.locate_state(state).index] =
        block;
  new_blocks.synchronize_ranks();

  const auto get_position = [&](LocalIndex index) { return partition_.get_position(shard.get_state(index)); };
  const auto is_selected = [&](LocalIndex index) {
    return partition_.get_splittable_states().get_bitmap().test_bit(get_position(index));
  };
  Buffer<Position> positions;
  Buffer<StateId> targets;
  Buffer<BlockId> blocks;
  const auto add_rows = [&] {
    new_blocks.read_values(targets, blocks);
    for (std::size_t row = 0; row < positions.size(); ++row)
      fingerprints_.add_row(positions[row], std::span(blocks).subspan(row * symbol_count, symbol_count));
    positions.clear();
    targets.clear();
  };
  for (const std::span<const Chunk> chunks : plan_balanced_batches(
           shard, context_.input.estimate_chunk_count(context_.options.batch_record_count))) {
    for_each_row(context_, chunks, is_selected, [&](LocalIndex index, std::span<const StateId> row) {
      positions.push_back(get_position(index));
      targets.append(row);
      if (new_blocks.is_shared() && targets.size() >= kCachedTargetCount) add_rows();
    });
    add_rows();
  }
}

void Propagator::send_messages(std::span<const Change> changes, Outbox<BlockMemberCount> member_counts) {
  const Shard& shard = context_.shard;
  member_counts.resize(shard.rank_count);
  if (shard.rank_count == 1) {
    fingerprints_.add_changes(changes);
    return partition_.get_block_table().add_blocks(member_counts[0]);
  }
  Outbox<Change> outbox(shard.rank_count);
  Buffer<BlockId> trailers(shard.rank_count);
  for (bool has_more = true; has_more;) {
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      trailers[rank] = BlockId(member_counts[rank].size());
      outbox[rank] = std::move(member_counts[rank]).reinterpret_as<Change>();
    }
    for (std::size_t count = 0; !changes.empty() && count < context_.options.batch_record_count;) {
      const std::size_t group_size = std::min(kGroupSize, changes.size());
      count += distribute_changes(changes.first(group_size), outbox);
      changes = changes.subspan(group_size);
    }
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      if (!outbox[rank].empty()) outbox[rank].push_back({outbox[rank].back().state, trailers[rank]});
    }
    const auto remains = static_cast<std::uint32_t>(!changes.empty());
    Delivery<Change> delivery = exchange_records(shard.communicator, outbox, {.summary = {remains}});
    for (Buffer<Change>& message : delivery.messages) receive_message(std::move(message));
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

/// Appends up to kGroupSize `changes` to the messages for their subscribers, and returns the number of
/// copies. The cache misses of each loop overlap.
std::size_t Propagator::distribute_changes(std::span<const Change> changes, Outbox<Change>& outbox) const {
  const auto get_index = [&](Change change) {
    return context_.shard.placement.locate_state(change.state).index;
  };
  for (const Change change : changes) subscriptions_->prefetch_list(get_index(change));
  std::size_t copy_count = 0;
  for (const Change change : changes) {
    subscriptions_->for_each_subscriber(get_index(change), [&](Rank rank) {
      outbox[rank].push_back(change);
      ++copy_count;
    });
  }
  return copy_count;
}

void Propagator::receive_message(Buffer<Change> message) {
  if (message.empty()) return;
  const std::size_t first_change = message.back().block;
  fingerprints_.add_changes({message.begin() + first_change, message.end() - 1});
  const Buffer<BlockMemberCount> member_counts = std::move(message).reinterpret_as<BlockMemberCount>();
  partition_.get_block_table().add_blocks(std::span(member_counts).first(first_change));
}

}  // namespace dfamin
