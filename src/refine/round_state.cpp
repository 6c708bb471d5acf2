#include "refine/round_state.h"

#include "shard/lookup.h"

namespace dfamin {

RoundState::RoundState(const Shard& shard, std::span<const EdgeIndex> indexes, const RefineOptions& options,
                       Partition initial_partition, BlockId first_changed_block, StateId initial_block_count)
    : shard(shard),
      options(options),
      indexes(indexes),
      layout(shard.shape.state_count, shard.rank_count),
      subscriptions(shard, indexes, options.batch_record_count),
      fingerprints(shard, indexes, options.seed),
      block_table(shard, layout),
      partition(std::move(initial_partition)),
      block_count(initial_block_count),
      splitter(options.heavy_block_size),
      holdings(shard.rank_count),
      is_touched_(shard.local_state_count) {
  count_blocks();
  for (LocalIndex index = 0; index < partition.size(); ++index) {
    const Member& member = partition[index];
    if (member.block == kNoBlock) continue;
    if (member.block >= first_changed_block) changes.push_back({shard.get_state(index), member.block});
    if (can_split(member.size_class)) fingerprints.track_state(index);
  }
}

/// Fills the block table, the size classes and the member index.
void RoundState::count_blocks() {
  Buffer<std::uint64_t> members;
  members.reserve(partition.size());
  for (LocalIndex index = 0; index < partition.size(); ++index) {
    if (partition[index].block != kNoBlock) members.push_back(pack_pair(partition[index].block, index));
  }
  if (block_count > 1) sort_keys(members);

  Buffer<BlockId> blocks;
  for (std::size_t first = 0, end = 0; first < members.size(); first = end) {
    const BlockId block = get_high(members[first]);
    while (end < members.size() && get_high(members[end]) == block) ++end;
    blocks.push_back(block);
    block_table.announce_holding(block, shard.rank, end - first, holdings[layout.locate_block(block).rank]);
  }
  block_table.add_unsorted_blocks(exchange_records(shard.communicator, holdings).messages);
  const Buffer<StateId> sizes = look_up_values(shard.communicator, block_table.get_sizes(), blocks,
                                               [&](BlockId block) { return layout.locate_block(block); });
  std::size_t block_index = 0;
  for (const std::uint64_t member : members) {
    if (blocks[block_index] != get_high(member)) ++block_index;
    const SizeClass size_class =
        std::max(classify_new_block(sizes[block_index], options.heavy_block_size), SizeClass::kSingleton);
    partition[get_low(member)].size_class = size_class;
    if (can_split(size_class)) member_index.add_member(get_high(member), get_low(member));
  }
}

Buffer<TouchedState> RoundState::find_remainders(std::span<const BlockId> blocks) {
  Buffer<TouchedState> remainders;
  if (blocks.empty()) return remainders;
  for (const TouchedState& state : round_keys.touched_states) is_touched_.set_bit(state.index);
  Buffer<LocalIndex> members;
  for (std::uint32_t block_index = 0; block_index < blocks.size(); ++block_index) {
    members.clear();
    member_index.find_members(partition, blocks[block_index], members);
    for (const LocalIndex index : members) {
      if (!is_touched_.test_bit(index)) remainders.push_back({index, block_index});
    }
  }
  for (const TouchedState& state : round_keys.touched_states) is_touched_.clear_bit(state.index);
  return remainders;
}

}  // namespace dfamin
