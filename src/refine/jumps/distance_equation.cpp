#include "refine/jumps/distance_equation.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint32_t kNoJumpDepth = UINT32_MAX;

struct BlockDepth {
  std::uint32_t depth = kNoJumpDepth;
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

  std::uint32_t min_source_depth = kNoJumpDepth;
  std::uint32_t max_source_depth = 0;
  std::uint32_t max_block_depth = 0;
  std::uint32_t max_state_depth = 0;
};

/// The least depths of the members of a block, and of the states that left it in the last round.
struct MinDepths {
  std::uint32_t member_depth = kNoJumpDepth;
  std::uint32_t departed_depth = kNoJumpDepth;
};

/// Collective. Lowers the elements of `owned_blocks`, on all ranks, by the states of `chunks`.
void report_depths(const JumpScope& scope, std::span<const Chunk> chunks,
                   std::span<const std::uint32_t> depths, std::span<MinDepths> owned_blocks) {
  struct Report {
    LocalIndex slot;
    std::uint32_t depth;
    std::uint32_t has_departed;
  };
  using BlockDepthKey = SortKey<BlockId, std::uint32_t>;
  Outbox<Report> outbox(scope.shard.rank_count);
  const auto append_reports = [&](std::span<BlockDepthKey> pairs, bool has_departed) {
    sort_keys(pairs);
    for (std::size_t index = 0; index < pairs.size(); ++index) {
      if (index != 0 && pairs[index].get_high() == pairs[index - 1].get_high()) continue;
      const StateLocation owner = scope.partition.get_layout().locate_block(pairs[index].get_high());
      outbox[owner.rank].push_back({owner.index, pairs[index].get_low(), has_departed ? 1U : 0U});
    }
  };
  Buffer<BlockDepthKey> members;
  Buffer<BlockDepthKey> departures;
  scope.for_each_member(chunks, [&](LocalIndex index, const StateBlock& member) {
    if (member.size_class != SizeClass::kLeaf) members.push_back({member.block, depths[index]});
    if (scope.is_newest(member.block)) departures.push_back({member.parent_block, depths[index]});
  });
  append_reports(members, /*has_departed=*/false);
  append_reports(departures, /*has_departed=*/true);
  for (const Buffer<Report>& message : exchange_records(scope.shard.communicator, outbox).messages) {
    for (const Report report : message) {
      MinDepths& block = owned_blocks[report.slot];
      std::uint32_t& depth = report.has_departed != 0 ? block.departed_depth : block.member_depth;
      depth = std::min(depth, report.depth);
    }
  }
}

/// Collective. Describes the blocks that this rank owns.
Buffer<BlockDepth> describe_owned_blocks(const JumpScope& scope, std::span<const std::uint32_t> depths) {
  const std::span<const StateId> block_sizes = scope.get_block_sizes();
  Buffer<MinDepths> min_depths(block_sizes.size(), MinDepths{});
  for (const std::span<const Chunk> batch : plan_state_batches(scope.context))
    report_depths(scope, batch, depths, min_depths);
  Buffer<BlockDepth> blocks = std::move(min_depths).reinterpret_as<BlockDepth>();
  for (std::size_t slot = 0; slot < blocks.size(); ++slot) {
    const auto [member_depth, departed_depth] = std::bit_cast<MinDepths>(blocks[slot]);
    // If the shallow members have left, the block that kept its number is the one that marks a chain's end.
    blocks[slot] = {member_depth, member_depth != kNoJumpDepth && block_sizes[slot] > 1,
                    departed_depth < member_depth};
  }
  return blocks;
}

/// Collective. Describes the block of each state.
Buffer<BlockDepth> find_block_depths(const JumpScope& scope, Buffer<std::uint32_t>& depths) {
  Buffer<BlockDepth> blocks = describe_owned_blocks(scope, depths);
  SpilledArrays spilled(scope.shard);
  spilled.spill_array(depths);
  blocks = scope.look_up_blocks<BlockDepth>(blocks, {});
  spilled.restore_arrays();
  scope.for_each_member(scope.shard.chunks, [&](LocalIndex index, const StateBlock& member) {
    if (blocks[index].is_active == 0) blocks[index].depth = depths[index];
    if (scope.is_newest(member.block)) blocks[index].is_source = 1;
  });
  return blocks;
}

/// Collective.
DepthRanges find_depth_ranges(const Shard& shard, std::span<const BlockDepth> blocks,
                              std::span<const std::uint32_t> depths) {
  DepthRanges ranges;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const std::uint32_t depth = blocks[index].depth;
    if (depth != kNoJumpDepth)
      ranges = ranges + DepthRanges{.max_block_depth = depth, .max_state_depth = depths[index]};
    if (blocks[index].is_source != 0) ranges = ranges + DepthRanges{depth, depth};
  }
  return all_reduce_value(shard.communicator, ranges);
}

/// A JumpRecord has 32 bits for a depth. The result may be in `storage`.
template <typename Depth>
Buffer<std::uint32_t>& narrow_depths(Buffer<Depth>& depths, Buffer<std::uint32_t>& storage) {
  if constexpr (std::same_as<Depth, std::uint32_t>) {
    return depths;
  } else {
    storage.resize(depths.size());
    std::ranges::transform(depths, storage.begin(), [](Depth depth) {
      return depth == kUnvisitedDepth ? kNoJumpDepth : narrow_cast(depth);
    });
    return storage;
  }
}

}  // namespace

DistanceEquation make_distance_equation(const JumpScope& scope, Buffer<SearchDepth>& search_depths,
                                        bool reverses_direction) {
  Buffer<std::uint32_t> storage;
  Buffer<std::uint32_t>& depths = narrow_depths(search_depths, storage);
  Buffer<BlockDepth> blocks = find_block_depths(scope, depths);
  const DepthRanges ranges = find_depth_ranges(scope.shard, blocks, depths);
  const bool leads_away = (ranges.max_block_depth < ranges.max_state_depth / 2) != reverses_direction;
  JumpColumns columns{.parameters = Buffer<std::uint32_t>(blocks.size(), JumpRecord::kFixed),
                      .values = std::move(blocks).reinterpret_as<std::uint64_t>()};
  for (LocalIndex index{}; index < columns.values.size(); ++index) {
    const auto block = std::bit_cast<BlockDepth>(std::exchange(columns.values[index], 0));
    const BlockId number = scope.partition.get_state_block(index).block;
    std::uint32_t length = leads_away ? 0 : block.depth;
    if (leads_away ? scope.is_newest(number) : block.is_source != 0) {
      if (leads_away) length = std::min(saturate_to_32_bits(scope.shard.shape.state_count), kMaxJumpLength);
      columns.values[index] = pack_pair(
          length, make_source_tag(number, block.depth, ranges.min_source_depth, ranges.max_source_depth));
    }
    if (block.is_active == 0) continue;
    columns.parameters[index] = length;
    if (columns.values[index] != 0) columns.source_tags.push_back({index, get_low(columns.values[index])});
  }
  return {leads_away ? Direction::kAwayFromStart : Direction::kTowardStart, std::move(columns)};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
