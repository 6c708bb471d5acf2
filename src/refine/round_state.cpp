#include "refine/round_state.h"

#include "shard/lookup.h"

namespace dfamin {

RoundState::RoundState(const Shard& shard, std::span<EdgeIndex> indexes, const RefineOptions& options,
                       const Partition& initial_partition, BlockId first_changed_block,
                       StateId initial_block_count)
    : shard(shard),
      options(options),
      indexes(indexes),
      layout(shard.shape.state_count, shard.rank_count),
      fingerprints(shard, options.seed),
      block_table(shard, layout),

      block_count(initial_block_count),
      splitter(options.heavy_block_size),
      holdings(shard.rank_count),
      positions_(shard.local_state_count),
      is_touched_(shard.chunks.size() << shard.chunk_bits) {
  members.reserve(shard.chunks.size() << shard.chunk_bits);
  for (const EdgeIndex& edges : indexes) {
    for (std::size_t position = 0; position < edges.get_position_count(); ++position) {
      members.push_back({});
      if (edges.get_state(position) == kNoState) continue;
      const LocalIndex index = shard.placement.locate_state(edges.get_state(position)).index;
      positions_[index] = members.size() - 1;
      members.back() = initial_partition[index];
    }
  }
  for (const Member& member : initial_partition) {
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

/// Fills the block table, the size classes and the member index, and tracks the states that can split.
void RoundState::count_blocks() {
  Buffer<std::uint64_t> pairs;
  pairs.reserve(members.size());
  for (std::size_t position = 0; position < members.size(); ++position) {
    if (members[position].block != kNoBlock) pairs.push_back(pack_pair(members[position].block, position));
  }
  if (block_count > 1) sort_keys(pairs);

  Buffer<BlockId> blocks;
  for (std::size_t first = 0, end = 0; first < pairs.size(); first = end) {
    const BlockId block = get_high(pairs[first]);
    while (end < pairs.size() && get_high(pairs[end]) == block) ++end;
    blocks.push_back(block);
    block_table.announce_holding(block, shard.rank, end - first, holdings[layout.locate_block(block).rank]);
  }
  block_table.add_unsorted_blocks(exchange_records(shard.communicator, holdings).messages);
  const Buffer<StateId> sizes = look_up_values(shard.communicator, block_table.get_sizes(), blocks,
                                               [&](BlockId block) { return layout.locate_block(block); });
  std::size_t block_index = 0;
  for (const std::uint64_t pair : pairs) {
    if (blocks[block_index] != get_high(pair)) ++block_index;
    const SizeClass size_class =
        std::max(classify_new_block(sizes[block_index], options.heavy_block_size), SizeClass::kSingleton);
    members[get_low(pair)].size_class = size_class;
    if (!can_split(size_class)) continue;
    fingerprints.track_state(get_low(pair));
    member_index.add_member(get_high(pair), get_low(pair));
  }
}

Buffer<TouchedState> RoundState::find_remainders(std::span<const BlockId> blocks) {
  Buffer<TouchedState> remainders;
  if (blocks.empty()) return remainders;
  for (const TouchedState& state : round_keys.touched_states) is_touched_.set_bit(state.position);
  Buffer<Position> positions;
  // In ascending order, consecutive binary searches share their cache lines.
  Buffer<std::uint64_t> pairs(blocks.size());
  for (std::uint32_t index = 0; index < blocks.size(); ++index)
    pairs[index] = pack_pair(blocks[index], index);
  sort_keys(pairs);
  for (const std::uint64_t pair : pairs) {
    positions.clear();
    member_index.find_members(members, get_high(pair), positions);
    for (const Position position : positions) {
      if (!is_touched_.test_bit(position)) remainders.push_back({position, get_low(pair)});
    }
  }
  for (const TouchedState& state : round_keys.touched_states) is_touched_.clear_bit(state.position);
  return remainders;
}

}  // namespace dfamin
