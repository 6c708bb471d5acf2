#pragma once

#include "refine/index/subscriptions.h"
#include "refine/partition.h"
#include "refine/rounds/member_index.h"
#include "refine/rounds/splittable_states.h"
#include "refine/rounds/state_changes.h"
#include "refine/split/block_table.h"
#include "refine/split/numbering.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// One rank's share of the partition while the rounds run: the block of each of its states, in 14 bytes, and
/// the size of each block that it owns.
class RankPartition {
 public:
  /// Receives some of the effects of apply_assignments.
  using ChangeVisitor =
      absl::FunctionRef<void(std::span<const BlockMemberUpdate>, std::span<const ChildChange>)>;

  /// Collective. Without `subscriptions`, which supply the in-degrees, every state has weighted size 1.
  RankPartition(const RefineContext& context, std::span<const EdgeIndex> indexes,
                const Subscriptions* subscriptions, const Partition& partition);

  const BlockLayout& get_layout() const { return block_table_.get_layout(); }
  BlockTable& get_block_table() { return block_table_; }
  const IndexedBuffer<Position, BlockMembership>& get_members() const { return members_; }
  const SplittableStates& get_splittable_states() const { return splittable_states_; }

  StateId get_state(Position position) const {
    return chunk_starts_[position >> shard_.chunk_bits] + members_[position].state_offset;
  }
  Position get_local_position(LocalIndex index) const {
    return chunk_positions_[index >> shard_.chunk_bits].add_offset(position_offsets_[index]);
  }
  Position get_position(StateId state) const {
    return get_local_position(shard_.placement.locate_state(state).index);
  }
  StateBlock get_state_block(LocalIndex index) const {
    const Position position = get_local_position(index);
    const BlockMembership member = members_[position];
    return StateBlock{member.block, parent_blocks_[position], member.size_class};
  }

  Partition copy_partition() const;

  /// Returns the local states that `moves` affect, with the index of the move as `key_index`: the members
  /// that have none of `keys`. Must precede the round's calls of apply_assignments.
  Buffer<TouchedState> find_remainders(std::span<const RemainderMove> moves, const RoundKeys& keys);

  /// Combines find_remainders and apply_assignments.
  void move_remainders(std::span<const RemainderMove> moves, const RoundKeys& keys, ChangeVisitor visit);

  /// Gives each of `states` the assignment `assignments[key_index]`. Overwrites `states`.
  void apply_assignments(std::span<TouchedState> states, std::span<const Assignment> assignments,
                         ChangeVisitor visit);

  /// Frees what can be rebuilt.
  void release_memory() { member_index_.release_memory(); }

  /// Spills the blocks of the states, and their sizes.
  void spill_blocks(SpilledArrays& arrays) {
    arrays.spill_array(members_);
    arrays.spill_array(parent_blocks_);
    arrays.spill_array(position_offsets_);
    block_table_.spill_sizes(arrays);
  }

 private:
  void append_members(const EdgeIndex& edges, const Subscriptions* subscriptions, const Partition& partition);
  void sort_by_state(std::span<TouchedState> states) const;
  void update_members(std::span<const TouchedState> states, std::span<const Assignment> assignments,
                      ChangeVisitor visit);

  const Shard& shard_;
  BlockTable block_table_;
  IndexedBuffer<Position, BlockMembership> members_;
  IndexedBuffer<Position, BlockId> parent_blocks_;
  Buffer<StateId> chunk_starts_;      ///< The first state of each chunk, in the order of the positions.
  Buffer<Position> chunk_positions_;  ///< The first position of each of Shard::chunks.
  IndexedBuffer<LocalIndex, std::uint16_t> position_offsets_;  ///< From the first position of the chunk.
  SplittableStates splittable_states_;
  BlockMemberIndex member_index_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
