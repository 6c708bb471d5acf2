#include "refine/jumps/distance_equation.h"

namespace dfamin {
namespace {

struct BlockDepth {
  std::uint32_t depth = kNoState;
  std::uint32_t is_active : 1 = 0;
  std::uint32_t is_source : 31 = 0;
};

struct DepthRanges {
  DepthRanges operator+(const DepthRanges& other) const {
    return {std::min(min_source_depth, other.min_source_depth),
            std::max(max_source_depth, other.max_source_depth),
            std::max(max_block_depth, other.max_block_depth),
            std::max(max_state_depth, other.max_state_depth)};
  }

  std::uint32_t min_source_depth = kNoState;
  std::uint32_t max_source_depth = 0;
  std::uint32_t max_block_depth = 0;
  std::uint32_t max_state_depth = 0;
};

/// Collective. Each state reports its depth to the block `select_block(member)`, unless that is kNoBlock.
/// Calls `receive(slot, depth)` for the owned blocks, at least with the least depth of each.
template <typename SelectBlock, typename Receive>
void report_depths(const JumpScope& scope, std::span<const std::uint32_t> depths, SelectBlock select_block,
                   Receive receive) {
  struct Report {
    LocalIndex slot;
    std::uint32_t depth;
  };
  for (const std::span<const Chunk> batch : plan_state_batches(scope.context)) {
    Buffer<std::uint64_t> pairs;
    for (const Chunk& chunk : batch) {
      for_each_state(chunk, [&](LocalIndex index) {
        if (const BlockId block = select_block(scope.partition.get_member(index)); block != kNoBlock)
          pairs.push_back(pack_pair(block, depths[index]));
      });
    }
    sort_keys(pairs);
    Outbox<Report> outbox(scope.shard.rank_count);
    for (std::size_t index = 0; index < pairs.size(); ++index) {
      if (index != 0 && get_high(pairs[index]) == get_high(pairs[index - 1])) continue;
      const StateLocation owner = scope.partition.get_layout().locate_block(BlockId(get_high(pairs[index])));
      outbox[owner.rank].push_back({owner.index, get_low(pairs[index])});
    }
    for (const Buffer<Report>& message : exchange_records(scope.shard.communicator, outbox).messages) {
      for (const Report report : message) receive(report.slot, report.depth);
    }
  }
}

/// Collective. Describes the block of each state.
Buffer<BlockDepth> find_block_depths(const JumpScope& scope, std::span<const std::uint32_t> depths) {
  Buffer<BlockDepth> owned_blocks(scope.block_sizes.size(), BlockDepth{});
  report_depths(
      scope, depths,
      [](const Member& member) { return member.size_class == SizeClass::kLeaf ? kNoBlock : member.block; },
      [&](LocalIndex slot, std::uint32_t depth) {
        owned_blocks[slot] = {std::min(owned_blocks[slot].depth, depth), scope.block_sizes[slot] > 1};
      });
  // If the shallow members have left, the block that kept its number is the one that marks a chain's end.
  report_depths(
      scope, depths,
      [&](const Member& member) { return scope.is_newest(member.block) ? member.parent_block : kNoBlock; },
      [&](LocalIndex slot, std::uint32_t depth) {
        if (depth < owned_blocks[slot].depth) owned_blocks[slot].is_source = 1;
      });
  Buffer<BlockDepth> blocks = scope.look_up_blocks<BlockDepth>(owned_blocks, {});
  for (LocalIndex index{}; index < blocks.size(); ++index) {
    if (blocks[index].is_active == 0) blocks[index].depth = depths[index];
    if (scope.is_newest(scope.partition.get_member(index).block)) blocks[index].is_source = 1;
  }
  return blocks;
}

/// Collective.
DepthRanges find_depth_ranges(const Shard& shard, std::span<const BlockDepth> blocks,
                              std::span<const std::uint32_t> depths) {
  DepthRanges ranges;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const std::uint32_t depth = blocks[index].depth;
    if (depth != kNoState)
      ranges = ranges + DepthRanges{.max_block_depth = depth, .max_state_depth = depths[index]};
    if (blocks[index].is_source != 0) ranges = ranges + DepthRanges{depth, depth};
  }
  return all_reduce_value(shard.communicator, ranges);
}

}  // namespace

DistanceEquation make_distance_equation(const JumpScope& scope, std::span<const std::uint32_t> depths,
                                        bool reverses_direction) {
  const Buffer<BlockDepth> blocks = find_block_depths(scope, depths);
  const DepthRanges ranges = find_depth_ranges(scope.shard, blocks, depths);
  const bool leads_away = (ranges.max_block_depth < ranges.max_state_depth / 2) != reverses_direction;
  DistanceEquation equation{leads_away ? Direction::kAwayFromStart : Direction::kTowardStart,
                            Buffer<std::uint32_t>(blocks.size(), JumpRecord::kFixed),
                            {},
                            Buffer<std::uint64_t>(blocks.size(), 0)};
  for (LocalIndex index{}; index < blocks.size(); ++index) {
    const BlockDepth block = blocks[index];
    const BlockId number = scope.partition.get_member(index).block;
    std::uint32_t length = leads_away ? 0 : block.depth;
    if (leads_away ? scope.is_newest(number) : block.is_source != 0) {
      if (leads_away) length = scope.shard.shape.state_count;
      equation.values[index] = pack_pair(
          length, make_source_tag(number, block.depth, ranges.min_source_depth, ranges.max_source_depth));
    }
    if (block.is_active == 0) continue;
    equation.parameters[index] = length;
    if (equation.values[index] != 0) equation.source_tags.push_back({index, get_low(equation.values[index])});
  }
  return equation;
}

}  // namespace dfamin
