#pragma once

#include "refine/bitmap.h"
#include "refine/block_layout.h"
#include "refine/context.h"
#include "refine/index/subscriptions.h"
#include "refine/partition.h"
#include "refine/sort.h"
#include "shard/lookup.h"

namespace dfamin {

/// The partition after the last round, and the means to follow transitions backward.
///
/// A Member::size_class depends on the crashes so far. A jump may use it to save work, but not to decide
/// anything.
struct JumpScope {
  bool is_newest(BlockId block) const { return block != kNoBlock && block >= first_newest_block; }

  LocalIndex get_source(const EdgeIndex& edges, std::uint32_t position) const {
    return shard.placement.locate_state(edges.get_state(position)).index;
  }

  /// Collective. `values` is indexed as by BlockLayout::locate_block. Returns the element of each local
  /// state's block, or `leaf_value` if the state is unreachable or its size class is kLeaf.
  template <Serializable Value>
  Buffer<Value> look_up_blocks(std::span<const Value> values, Value leaf_value) const {
    Buffer<StateId> blocks;
    for (const Member& member : partition) {
      if (member.size_class != SizeClass::kLeaf) blocks.push_back(member.block);
    }
    const Buffer<Value> found = look_up_values(shard.communicator, values, blocks, [&](StateId block) {
      return layout.locate_block(BlockId(block));
    });
    Buffer<Value> results(partition.size());
    std::ranges::transform(partition, results.begin(),
                           [&, next = found.begin()](const Member& member) mutable {
                             return member.size_class == SizeClass::kLeaf ? leaf_value : *next++;
                           });
    return results;
  }

  const RefineContext& context;
  const Shard& shard;
  Partition partition;
  BlockId first_newest_block;  ///< The blocks from this one on were born in the last round.
  const BlockLayout& layout;
  std::span<const StateId> block_sizes;  ///< The weights of the owned blocks: 1 implies a single member.
  std::span<const EdgeIndex> indexes;
  const Subscriptions& subscriptions;
};

}  // namespace dfamin
