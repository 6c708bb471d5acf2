#include "refine/rounds/gather_round.h"

#include "refine/index/forward_edges.h"

namespace dfamin {
namespace {

/// Below the first round in which an automatic jump is considered.
constexpr std::uint32_t kLastGatherRound = 4;
constexpr std::uint32_t kMinPatchesPerRow = 24;
constexpr std::int64_t kMaxRowsPerChange = 8;

}  // namespace

bool may_gather(const RefineContext& context) {
  const std::uint64_t patches_per_row = context.input.get_patches_per_chunk() >> context.shard.chunk_bits;
  return context.checkpoint.progress.round <= kLastGatherRound &&
         context.options.jump_mode != JumpMode::kForced &&
         patches_per_row >= std::max(kMinPatchesPerRow, context.shard.shape.symbol_count / 2);
}

bool is_gather_profitable(const RefineContext& context, const RoundState& state) {
  if (!may_gather(context)) return false;
  const std::int64_t row_count = std::ranges::count_if(state.members, can_split, &Member::size_class);
  const std::int64_t surplus = kMaxRowsPerChange * std::ssize(state.changes) - row_count;
  return all_reduce_value(context.shard.communicator, surplus) >= 0;
}

void gather_changes(const RefineContext& context, RoundState& state) {
  const Shard& shard = context.shard;
  const std::size_t symbol_count = shard.shape.symbol_count;
  Buffer<BlockId> new_blocks(shard.local_state_count, 0);
  for (const Change& change : state.changes)
    new_blocks[shard.placement.locate_state(change.state).index] = change.block;
  state.unsent_change_count = 0;

  const auto get_position = [&](LocalIndex index) { return state.get_position(shard.get_state(index)); };
  const auto is_selected = [&](LocalIndex index) {
    return can_split(state.members[get_position(index)].size_class);
  };
  Buffer<Position> positions;
  Buffer<StateId> targets;
  for (const std::span<const Chunk> chunks :
       plan_balanced_batches(shard, context.input.estimate_chunk_count(context.options.batch_record_count))) {
    positions.clear();
    targets.clear();
    for_each_row(context, chunks, is_selected, [&](LocalIndex index, std::span<const StateId> row) {
      positions.push_back(get_position(index));
      targets.append(row);
    });
    const Buffer<BlockId> blocks = look_up_states<BlockId>(shard, new_blocks, targets);
    for (std::size_t row = 0; row < positions.size(); ++row) {
      state.fingerprints.add_row(positions[row], std::span(blocks).subspan(row * symbol_count, symbol_count));
    }
  }
}

}  // namespace dfamin
