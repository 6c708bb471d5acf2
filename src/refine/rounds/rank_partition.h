#pragma once

#include "refine/rounds/round_plan.h"
#include "refine/rounds/splitter.h"

namespace dfamin {

/// One rank's share of the partition while the rounds run: the block of each of its states, and the size of
/// each block that it owns.
class RankPartition {
 public:
  /// Collective. Computes the sizes and size classes of the `block_count` blocks of `partition`.
  RankPartition(const Shard& shard, std::span<const EdgeIndex> indexes, Partition partition,
                StateId block_count, StateId heavy_block_size);

  const BlockLayout& get_layout() const { return layout_; }
  BlockTable& get_block_table() { return block_table_; }
  const IndexedBuffer<Position, BlockMembership>& get_members() const { return members_; }
  StateId get_state(Position position) const { return origins_[position].state; }
  const SplittableStates& get_splittable_states() const { return splittable_states_; }
  Position get_position(StateId state) const {
    return positions_[shard_.placement.locate_state(state).index];
  }
  /// The number of the next new block, which is the block count.
  BlockId get_next_block() const { return next_block_; }

  /// Collective. Returns the members of the blocks from `first_block` on.
  PendingMessages list_changes(BlockId first_block) const;
  Partition copy_partition() const;

  /// Returns the local members of `blocks` that are not among `touched_states`, with the index of the block
  /// as `key_index`. Must precede the round's calls of apply_assignments.
  Buffer<TouchedState> find_remainders(std::span<const TouchedState> touched_states,
                                       std::span<const BlockId> blocks) {
    return member_index_.find_remainders(members_, touched_states, blocks);
  }

  /// Gives each of `states` the assignment `assignments[key_index]`, whose offset counts from block 0, and
  /// appends to the changes of `pending`. Overwrites `states`.
  void apply_assignments(std::span<TouchedState> states, std::span<const Assignment> assignments,
                         PendingMessages& pending);

  void finish_round(StateId new_block_count) { next_block_ = next_block_.add_offset(new_block_count); }

 private:
  /// The fields of a Member that are not in BlockMembership.
  struct Origin {
    StateId state;
    BlockId parent_block;
  };

  void count_blocks(StateId heavy_block_size);
  Buffer<StateId> find_first_siblings(std::span<const StateId> blocks,
                                      std::span<const StateId> parents) const;

  const Shard& shard_;
  BlockLayout layout_;
  BlockTable block_table_;
  IndexedBuffer<Position, BlockMembership> members_;
  IndexedBuffer<Position, Origin> origins_;
  IndexedBuffer<LocalIndex, Position> positions_;
  SplittableStates splittable_states_;
  MemberIndex member_index_;
  BlockId next_block_;
};

}  // namespace dfamin
