#include "refine/rounds/round_state.h"

#include "shard/lookup.h"

namespace dfamin {
namespace {

/// Returns the members of `partition` by position, and releases it.
Buffer<Member> order_members(const Shard& shard, std::span<const EdgeIndex> indexes, Partition& partition) {
  Buffer<Member> members;
  members.reserve(shard.chunks.size() << shard.chunk_bits);
  for (const EdgeIndex& edges : indexes) {
    for (std::size_t position = 0; position < edges.get_position_count(); ++position) {
      const StateId state = edges.get_state(position);
      members.push_back(state == kNoState ? Member{} : partition[shard.placement.locate_state(state).index]);
    }
  }
  partition = {};
  return members;
}

}  // namespace

RoundState::RoundState(const Shard& shard, std::span<EdgeIndex> indexes, const RefineOptions& options,
                       Partition initial_partition, BlockId first_changed_block, StateId initial_block_count)
    : shard(shard),
      options(options),
      indexes(indexes),
      layout(shard.shape.state_count, shard.rank_count),
      members(order_members(shard, indexes, initial_partition)),
      fingerprints(shard, options),
      block_table(shard, layout),
      block_count(initial_block_count),
      splitter(options.heavy_block_size, block_table.lists_holders()),
      holdings(shard.rank_count),
      positions_(shard.local_state_count) {
  for (Position position = 0; position < members.size(); ++position) {
    const Member& member = members[position];
    if (member.state != kNoState) positions_[shard.placement.locate_state(member.state).index] = position;
    if (member.block != kNoBlock && member.block >= first_changed_block)
      changes.push_back({member.state, member.block});
  }
  unsent_change_count = changes.size();
  count_blocks();
}

void RoundState::index_edges(InputRows& input) {
  for (EdgeIndex& edges : indexes) edges.build_entries(shard, input);
  subscriptions = Subscriptions(shard, indexes, options.batch_record_count);
  fingerprints.attach_indexes(indexes);
  is_indexed = true;
}

Partition RoundState::copy_partition() const {
  Partition partition(positions_.size());
  std::ranges::transform(positions_, partition.begin(), [&](Position position) { return members[position]; });
  return partition;
}

Partition RoundState::take_partition() {
  fingerprints.release_memory();
  return copy_partition();
}

void RoundState::apply_assignments(std::span<TouchedState> states, std::span<const Assignment> assignments) {
  std::size_t count = 0;
  for (const TouchedState state : states) {
    const Assignment assignment = assignments[state.key_index];
    states[count] = state;
    count += static_cast<std::size_t>(assignment.offset_plus_one != 0) |
             static_cast<std::size_t>(!can_split(assignment.size_class));
  }
  for (std::size_t index = 0; index < count; ++index) {
    __builtin_prefetch(&members[states[std::min(index + kPrefetchDistance, count - 1)].position], 1);
    const Position position = states[index].position;
    const Assignment assignment = assignments[states[index].key_index];
    Member& member = members[position];
    member.size_class = assignment.size_class;
    if (assignment.offset_plus_one != 0) {
      member.parent_block = std::exchange(member.block, assignment.offset_plus_one - 1);
      changes.push_back({member.state, member.block});
    }
    if (can_split(member.size_class)) {
      member_index.add_member(member.block, position);
    } else {
      fingerprints.untrack_state(position);
    }
  }
}

/// Fills the block table and the size classes, and tracks the states that can split.
void RoundState::count_blocks() {
  // Block 0 has all states at first, and needs no sorting.
  Buffer<std::uint64_t> pairs;
  StateId root_count = 0;
  for (std::size_t position = 0; position < members.size(); ++position) {
    const BlockId block = members[position].block;
    root_count += block == 0 ? 1 : 0;
    if (block != 0 && block != kNoBlock) pairs.push_back(pack_pair(block, position));
  }
  sort_keys(pairs);

  Buffer<BlockId> blocks;
  const auto announce_block = [&](BlockId block, StateId count) {
    blocks.push_back(block);
    block_table.announce_holding(block, shard.rank, count, holdings[layout.locate_block(block).rank]);
  };
  if (root_count != 0) announce_block(0, root_count);
  for (std::size_t first = 0, end = 0; first < pairs.size(); first = end) {
    while (end < pairs.size() && get_high(pairs[end]) == get_high(pairs[first])) ++end;
    announce_block(get_high(pairs[first]), end - first);
  }
  block_table.add_unsorted_blocks(exchange_records(shard.communicator, holdings).messages);
  const Buffer<StateId> sizes = look_up_values(shard.communicator, block_table.get_sizes(), blocks,
                                               [&](BlockId block) { return layout.locate_block(block); });

  const auto classify_member = [&](Position position, StateId size) {
    members[position].size_class =
        std::max(classify_new_block(size, options.heavy_block_size), SizeClass::kSingleton);
    if (size > 1) fingerprints.track_state(position);
  };
  for (Position position = 0; position < members.size(); ++position) {
    if (members[position].block == 0) classify_member(position, sizes[0]);
  }
  std::size_t block_index = 0;
  for (const std::uint64_t pair : pairs) {
    if (blocks[block_index] != get_high(pair)) ++block_index;
    classify_member(get_low(pair), sizes[block_index]);
  }
}

}  // namespace dfamin
