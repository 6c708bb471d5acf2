#include "refine/rounds/restored_partition.h"

#include "base/sort.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Each batch scans the partition or costs exchanges. This many take about 5 bytes a state each.
constexpr std::uint64_t kMaxBatchCount = 8;

/// Like find_new_block_minimums, for the states that agree in the field `group`.
void find_minimums(const RefineContext& context, const Partition& partition, BlockId StateBlock::*group,
                   GetStateValue get_value, StateValueVisitor visit) {
  if (context.checkpoint.progress.round == 0) return;
  const Shard& shard = context.shard;
  const BlockLayout layout(shard.shape.state_count, shard.placement.get_shares());
  const BlockId first_block(context.checkpoint.get_first_block(context.checkpoint.progress.round - 1));
  Buffer<LocalIndex> indexes;
  const auto plan_batch = [&](std::span<const Chunk> chunks) {
    Buffer<StateId> groups;
    indexes.clear();
    for (const Chunk& chunk : chunks) {
      for (LocalIndex index = chunk.first_index; index < chunk.first_index + chunk.state_count; ++index) {
        if (partition[index].block == kNoBlock || partition[index].block < first_block) continue;
        indexes.push_back(index);
        groups.push_back(partition[index].*group);
      }
    }
    return LookupPlan(shard.rank_count, groups,
                      [&](StateId block) { return layout.locate_block(BlockId(block)); });
  };
  Buffer<StateId> minimums(layout.get_slot_count(shard.rank), kNoState);
  Buffer<StateId> values;
  const auto send_values = [&](const LookupPlan& plan) {
    values.resize(indexes.size());
    std::ranges::transform(indexes, values.begin(), get_value);
    return plan.lower_values(shard.communicator, values, minimums);
  };
  const auto visit_values = [&] {
    for (std::size_t item = 0; item < indexes.size(); ++item) visit(indexes[item], values[item]);
  };
  const std::vector<std::span<const Chunk>> batches =
      plan_balanced_batches(shard, context.options.batch_record_count >> shard.chunk_bits);
  const std::span later_batches = std::span(batches).subspan(1);
  for (const std::span<const Chunk> chunks : later_batches) send_values(plan_batch(chunks));
  {
    // The values of the first batch travel last, so they are its requests too.
    const LookupPlan plan = plan_batch(batches[0]);
    Outbox<StateId> replies;
    for (const Buffer<LookupPlan::Bound>& bounds : send_values(plan)) {
      Buffer<StateId>& reply = replies.emplace_back(bounds.size());
      std::ranges::transform(bounds, reply.begin(),
                             [&](LookupPlan::Bound bound) { return minimums[bound.index]; });
    }
    gather_values<StateId>(plan.merge_replies(exchange_records(shard.communicator, replies).messages),
                           plan.get_request_indexes(), std::identity{}, values);
    visit_values();
  }
  for (const std::span<const Chunk> chunks : later_batches) {
    ArrayLookup<StateId>(shard.communicator, minimums)
        .read_values(plan_batch(chunks), values, CallMode::kCollective);
    visit_values();
  }
}

}  // namespace

// The owner needs all holders of a block at once, so the batches divide the blocks and not the states.
void fill_block_table(const RefineContext& context, const Partition& partition,
                      GetStateValue get_weighted_size, BlockTable& block_table) {
  const Shard& shard = context.shard;
  const std::uint64_t max_state_count = std::uint64_t{shard.placement.get_max_owned_count()}
                                        << shard.chunk_bits;
  const std::uint64_t batch_count =
      context.checkpoint.progress.round == 0
          ? 1
          : std::min(max_state_count / context.options.batch_record_count + 1, kMaxBatchCount);
  for (std::uint64_t batch = 0; batch < batch_count; ++batch) {
    Buffer<SortKey<BlockId, StateCount>> pairs;
    StateCount root_size = 0;  // The root block has all states at first, and needs no sorting.
    for (LocalIndex index{}; index < partition.size(); ++index) {
      const StateBlock& member = partition[index];
      if (member.size_class == SizeClass::kLeaf ||
          hash_to_slot(member.block, 32) * batch_count >> 32 != batch)
        continue;
      if (member.block == kRootBlock) {
        root_size += get_weighted_size(index);
      } else {
        pairs.push_back({member.block, get_weighted_size(index)});
      }
    }
    if (root_size != 0) pairs.push_back({kRootBlock, root_size});
    sort_keys(pairs);

    Outbox<BlockMemberCount> member_counts(shard.rank_count);
    for (std::size_t first = 0, end = 0; first < pairs.size(); first = end) {
      StateCount size = 0;
      for (; end < pairs.size() && pairs[end].get_high() == pairs[first].get_high(); ++end)
        size += pairs[end].get_low();
      block_table.announce_members(pairs[first].get_high(), shard.rank, size, member_counts);
    }
    pairs = {};
    block_table.add_unsorted_blocks(exchange_records(shard.communicator, member_counts).messages);
  }
}

// The distance from the lowest sibling. After an index round, that is the original child index. After a sweep
// round it is another one, which causes the same splits.
void find_child_indexes(const RefineContext& context, const Partition& partition, StateValueVisitor visit) {
  find_minimums(
      context, partition, &StateBlock::parent_block,
      [&](LocalIndex index) -> StateId { return partition[index].block; },
      [&](LocalIndex index, StateId first_sibling) {
        visit(index, partition[index].block - first_sibling + 1);
      });
}

void find_new_block_minimums(const RefineContext& context, const Partition& partition,
                             GetStateValue get_value, StateValueVisitor visit) {
  find_minimums(context, partition, &StateBlock::block, get_value, visit);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
