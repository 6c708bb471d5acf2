#pragma once

#include "refine/block_table.h"
#include "refine/options.h"
#include "refine/splitter.h"

namespace dfamin {

/// Bits that each round combines by OR over all ranks, at no extra cost. The round log uses them.
using RoundFlags = std::uint32_t;

/// The outcome of a round. Equal on all ranks.
struct RoundTotals {
  StateId new_block_count = 0;
  StateId renumbered_count = 0;
  StateId touched_count = 0;
  StateId max_rank_touched_count = 0;
  RoundFlags flags = 0;
};

/// One rank's part of the refinement between and during rounds. All of it derives from the edge index and
/// the partition.
struct RoundState {
  /// Collective. Computes the size classes of `initial_partition`, which has `initial_block_count` blocks.
  /// The states in blocks from `first_changed_block` on are those that the last round renumbered.
  RoundState(const Shard& shard, std::span<const EdgeIndex> indexes, const RefineOptions& options,
             Partition initial_partition, BlockId first_changed_block, StateId initial_block_count);

  /// `first_block` is the block that has offset 0 in `assignment`.
  void apply_assignment(LocalIndex index, Assignment assignment, BlockId first_block) {
    if (assignment.offset_plus_one == 0 && can_split(assignment.size_class)) return;
    Member& member = partition[index];
    member.size_class = assignment.size_class;
    if (assignment.offset_plus_one != 0) {
      member.parent_block = std::exchange(member.block, first_block + assignment.offset_plus_one - 1);
      changes.push_back({shard.get_state(index), member.block});
    }
    if (can_split(member.size_class)) {
      member_index.add_member(member.block, index);
    } else {
      fingerprints.untrack_state(index);
    }
  }

  /// For each of `blocks`, returns its local members that this round has not touched, with the index of the
  /// block as `key_index`. Must precede the round's calls of apply_assignment.
  Buffer<TouchedState> find_remainders(std::span<const BlockId> blocks);

  const Shard& shard;
  const RefineOptions& options;
  std::span<const EdgeIndex> indexes;
  BlockLayout layout;
  Subscriptions subscriptions;
  Fingerprints fingerprints;
  BlockTable block_table;
  Partition partition;
  MemberIndex member_index;
  StateId block_count;

  RoundKeys round_keys;
  Splitter splitter;
  Buffer<Change> changes;    ///< Of local states in the last round.
  Outbox<Holding> holdings;  ///< Of the last round's new blocks, if their owners do not have them yet.

 private:
  void count_blocks();

  Bitmap is_touched_;  ///< Clear outside find_remainders.
};

}  // namespace dfamin
