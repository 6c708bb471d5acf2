#pragma once

#include "refine/options.h"
#include "refine/rounds/block_table.h"
#include "refine/rounds/splitter.h"

namespace dfamin {

/// Bits that each round combines by OR over all ranks, at no extra cost.
using RoundFlags = std::uint32_t;
inline constexpr RoundFlags kCutRequested = 1;
inline constexpr RoundFlags kWriteInProgress = 2;
inline constexpr RoundFlags kHasUnsentChanges = 4;

/// What the last round has left to send. Equal on all ranks.
enum class Backlog : std::uint8_t { kNone, kHoldings, kHoldingsAndChanges };

/// The outcome of a round. Equal on all ranks.
struct RoundTotals {
  StateId split_block_count = 0;  ///< Exact up to 65,535, and at least that otherwise.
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
  RoundState(const Shard& shard, std::span<EdgeIndex> indexes, const RefineOptions& options,
             Partition initial_partition, BlockId first_changed_block, StateId initial_block_count);

  /// Collective, and called once. Builds the entries of `indexes`, and `subscriptions`. Sending changes, tree
  /// rounds and jumps need them.
  void index_edges(InputRows& input);

  /// Gives the state at each position the assignment `assignments[key_index]`, whose offset counts from block
  /// 0. Overwrites `states`.
  void apply_assignments(std::span<TouchedState> states, std::span<const Assignment> assignments);

  Position get_position(StateId state) const { return positions_[shard.placement.locate_state(state).index]; }
  Partition copy_partition() const;
  /// Like copy_partition, but ends the rounds and so can reuse their memory.
  Partition take_partition();

  /// For each of `blocks`, returns its local members that this round has not touched, with the index of the
  /// block as `key_index`. Must precede the round's calls of apply_assignments.
  Buffer<TouchedState> find_remainders(std::span<const BlockId> blocks) {
    return member_index.find_remainders(members, round_keys.touched_states, blocks);
  }

  const Shard& shard;
  const RefineOptions& options;
  std::span<EdgeIndex> indexes;
  bool is_indexed = false;
  BlockLayout layout;
  Subscriptions subscriptions;
  Buffer<Member> members;  ///< By position.
  Fingerprints fingerprints;
  BlockTable block_table;
  MemberIndex member_index;
  StateId block_count;

  RoundKeys round_keys;
  Splitter splitter;
  Buffer<Change> changes;    ///< Of local states in the last round.
  Outbox<Holding> holdings;  ///< Of the last round's new blocks, if their owners do not have them yet.
  std::size_t unsent_change_count = 0;  ///< The leading `changes` that their subscribers do not have yet.
  Backlog backlog = Backlog::kHoldingsAndChanges;

 private:
  void count_blocks();

  Buffer<Position> positions_;  ///< By local index.
};

}  // namespace dfamin
