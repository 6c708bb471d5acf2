#pragma once

#include "base/sort.h"
#include "refine/bitmap.h"
#include "refine/index/subscriptions.h"
#include "refine/rounds/rank_partition.h"
#include "refine/search/batches.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The partition after the last round, and the means to follow transitions backward.
struct JumpScope {
  bool is_newest(BlockId block) const { return block != kNoBlock && block >= first_newest_block; }

  /// The weighted sizes of the owned blocks: 1 implies one member.
  std::span<const StateId> get_block_sizes() const { return partition.get_block_table().get_sizes(); }

  /// Returns the result of `run_stage()`, which does not use `partition`.
  auto run_without_partition(auto run_stage) const {
    SpilledArrays arrays(shard);
    partition.spill_blocks(arrays);
    auto result = run_stage();
    arrays.restore_arrays();
    return result;
  }

  /// Calls `visit(index, member)` for each state of `chunks`.
  void for_each_member(std::span<const Chunk> chunks, auto visit) const {
    for (const Chunk& chunk : chunks)
      for_each_state(chunk, [&](LocalIndex index) { visit(index, partition.get_state_block(index)); });
  }

  Buffer<LocalIndex> list_newest_members() const {
    Buffer<LocalIndex> members;
    for (LocalIndex index{}; index < shard.local_state_count; ++index) {
      if (is_newest(partition.get_state_block(index).block)) members.push_back(index);
    }
    return members;
  }

  LocalIndex get_source(const EdgeIndex& edges, std::uint32_t position) const {
    return shard.placement.locate_state(edges.get_state(position)).index;
  }

  /// Collective. `values` is indexed as by BlockLayout::locate_block. Returns the element of each of
  /// `blocks`.
  template <Serializable Value>
  Buffer<Value> look_up_block_values(std::span<const Value> values, std::span<const StateId> blocks) const {
    return look_up_values(shard.communicator, values, blocks,
                          [&](StateId block) { return partition.get_layout().locate_block(BlockId(block)); });
  }

  /// Collective. `values` is as for look_up_block_values. Returns the element of each local
  /// state's block, or `leaf_value` if the state is unreachable or its size class is kLeaf.
  template <Serializable Value>
  Buffer<Value> look_up_blocks(std::span<const Value> values, Value leaf_value) const {
    Buffer<Value> results(shard.local_state_count, leaf_value);
    for (const std::span<const Chunk> batch : plan_state_batches(context)) {
      Buffer<LocalIndex> members;
      Buffer<StateId> blocks;
      for_each_member(batch, [&](LocalIndex index, const StateBlock& member) {
        if (member.size_class == SizeClass::kLeaf) return;
        members.push_back(index);
        blocks.push_back(member.block);
      });
      const Buffer<Value> found = look_up_block_values(values, blocks);
      for (std::size_t offset = 0; offset < members.size(); ++offset)
        results[members[offset]] = found[offset];
    }
    return results;
  }

  const RefineContext& context;
  const Shard& shard;
  RankPartition& partition;
  BlockId first_newest_block;  ///< The blocks from this one on were born in the last round.
  std::span<const EdgeIndex> indexes;
  const Subscriptions& subscriptions;
  bool is_resumed;  ///< The epoch began with this round, so a fault has probably interrupted its jump.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
