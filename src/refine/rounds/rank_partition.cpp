#include "refine/rounds/rank_partition.h"

#include "shard/lookup.h"

namespace dfamin {
namespace {

/// Positions and local indexes differ by a permutation within each chunk, which hides a scan from the
/// hardware prefetcher.
[[gnu::always_inline]] inline void prefetch_next_chunk(const Shard& shard, const auto& values,
                                                       std::size_t index) {
  prefetch_to_l2(values.data() + std::min(index + (std::size_t{1} << shard.chunk_bits), values.size()));
}

}  // namespace

RankPartition::RankPartition(const Shard& shard, std::span<const EdgeIndex> indexes, Partition partition,
                             StateId block_count, StateId heavy_block_size)
    : shard_(shard),
      layout_(shard.shape.state_count, shard.placement.get_shares()),
      block_table_(shard, layout_),
      positions_(shard.local_state_count),
      splittable_states_(shard.chunks.size() << shard.chunk_bits),
      next_block_(block_count) {
  members_.reserve(shard.chunks.size() << shard.chunk_bits);
  origins_.reserve(members_.capacity());
  const auto append_member = [&](const Member& member) {
    members_.push_back(BlockMembership{member.block, member.size_class, member.weight});
    origins_.push_back({member.state, member.parent_block});
  };
  for (const EdgeIndex& edges : indexes) {
    for (std::size_t offset = 0; offset < edges.get_position_count(); ++offset) {
      const StateId state = edges.get_state(offset);
      if (state == kNoState) {
        append_member({});
        continue;
      }
      const LocalIndex index = shard.placement.locate_state(state).index;
      positions_[index] = Position(members_.size());
      append_member(partition[index]);
      prefetch_next_chunk(shard, partition, index);
    }
  }
  partition = {};
  count_blocks(heavy_block_size);
}

PendingMessages RankPartition::list_changes(BlockId first_block) const {
  PendingMessages pending;
  Buffer<StateId> blocks;
  Buffer<StateId> parents;
  for (Position position{}; position < members_.size(); ++position) {
    const BlockId block = members_[position].block;
    if (block == kNoBlock || block < first_block) continue;
    pending.changes.push_back({get_state(position), block});
    blocks.push_back(block);
    parents.push_back(origins_[position].parent_block);
  }
  const Buffer<StateId> first_siblings = find_first_siblings(blocks, parents);
  pending.child_changes = pending.changes;
  for (std::size_t index = 0; index < blocks.size(); ++index)
    pending.child_changes[index].block = BlockId(blocks[index] - first_siblings[index] + 1);
  return pending;
}

/// Collective. For each of `parents`, returns the lowest of the `blocks` that any rank pairs with it.
Buffer<StateId> RankPartition::find_first_siblings(std::span<const StateId> blocks,
                                                   std::span<const StateId> parents) const {
  const LookupPlan plan(shard_.rank_count, parents,
                        [&](StateId block) { return layout_.locate_block(BlockId(block)); });
  const Buffer<StateId> minimums = plan.find_minimums(blocks);
  auto outbox = plan.make_messages([&](StateId slot, std::uint32_t request) {
    return std::array{slot, minimums[request]};
  });
  Buffer<StateId> first_children(layout_.get_slot_count(shard_.rank), kNoBlock);
  for (const auto& message : exchange_records(shard_.communicator, outbox).messages) {
    for (const auto& [slot, child] : message) first_children[slot] = std::min(first_children[slot], child);
  }
  Buffer<StateId> first_siblings;
  plan.fetch_values<StateId>(shard_.communicator, first_children, first_siblings);
  return first_siblings;
}

Partition RankPartition::copy_partition() const {
  Partition partition(positions_.size());
  std::ranges::transform(positions_, partition.begin(), [&](Position position) {
    prefetch_next_chunk(shard_, members_, position);
    prefetch_next_chunk(shard_, origins_, position);
    const BlockMembership member = members_[position];
    return Member{get_state(position), member.block, origins_[position].parent_block, member.size_class,
                  member.weight};
  });
  return partition;
}

void RankPartition::apply_assignments(std::span<TouchedState> states, std::span<const Assignment> assignments,
                                      PendingMessages& pending) {
  std::size_t count = 0;
  for (const TouchedState state : states) {
    const Assignment assignment = assignments[state.key_index];
    states[count] = state;
    count += static_cast<std::size_t>(assignment.offset_plus_one != 0) |
             static_cast<std::size_t>(!can_split(assignment.size_class));
  }
  pending.changes.reserve(pending.changes.size() + count);
  pending.child_changes.reserve(pending.changes.capacity());
  for (std::size_t index = 0; index < count; ++index) {
    const Position later_position = states[std::min(index + kPrefetchDistance, count - 1)].position;
    __builtin_prefetch(&members_[later_position], 1);
    __builtin_prefetch(&origins_[later_position], 1);
    const Position position = states[index].position;
    const Assignment assignment = assignments[states[index].key_index];
    BlockMembership& member = members_[position];
    member.size_class = assignment.size_class;
    if (assignment.offset_plus_one != 0) {
      origins_[position].parent_block = std::exchange(member.block, BlockId(assignment.offset_plus_one - 1));
      pending.changes.push_back({get_state(position), member.block});
      pending.child_changes.push_back({get_state(position), BlockId(assignment.child_index)});
    }
    if (can_split(member.size_class)) {
      member_index_.add_member(member.block, position);
    } else {
      splittable_states_.erase_state(position);
    }
  }
}

/// Fills the block table and the size classes, and lists the states that can split.
void RankPartition::count_blocks(StateId heavy_block_size) {
  // Block 0 has all states at first, and needs no sorting.
  Buffer<std::uint64_t> pairs;
  StateId root_count = 0;
  for (Position position{}; position < members_.size(); ++position) {
    const BlockId block = members_[position].block;
    root_count += block == 0 ? members_[position].weight : 0;
    if (block != 0 && block != kNoBlock) pairs.push_back(pack_pair(block, position));
  }
  sort_keys(pairs);

  Buffer<StateId> blocks;
  Outbox<BlockMemberCount> member_counts(shard_.rank_count);
  const auto announce_block = [&](BlockId block, StateId count) {
    blocks.push_back(block);
    block_table_.announce_members(block, shard_.rank, count, member_counts[layout_.locate_block(block).rank]);
  };
  if (root_count != 0) announce_block(kRootBlock, root_count);
  for (std::size_t first = 0, end = 0; first < pairs.size(); first = end) {
    StateId size = 0;
    for (; end < pairs.size() && get_high(pairs[end]) == get_high(pairs[first]); ++end)
      size += members_[Position(get_low(pairs[end]))].weight;
    announce_block(BlockId(get_high(pairs[first])), size);
  }
  block_table_.add_unsorted_blocks(exchange_records(shard_.communicator, member_counts).messages);
  const Buffer<StateId> sizes =
      look_up_values(shard_.communicator, block_table_.get_sizes(), blocks,
                     [&](StateId block) { return layout_.locate_block(BlockId(block)); });

  const auto classify_member = [&](Position position, StateId size) {
    members_[position].size_class =
        std::max(classify_new_block(size, heavy_block_size), SizeClass::kSingleton);
    if (size > 1) splittable_states_.insert_state(position);
  };
  for (Position position{}; position < members_.size(); ++position) {
    if (members_[position].block == 0) classify_member(position, sizes[0]);
  }
  std::size_t block_index = 0;
  for (const std::uint64_t pair : pairs) {
    if (blocks[block_index] != get_high(pair)) ++block_index;
    classify_member(Position(get_low(pair)), sizes[block_index]);
  }
}

}  // namespace dfamin
