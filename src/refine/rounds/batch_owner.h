// The owner's part of a round batch. The owner of a block at the start of the batch also splits all blocks
// that descend from it, until the batch ends.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/sort.h"
#include "refine/rounds/batch_changes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The keys of one step, by rank.
struct StepKeys {
  /// Of the states that have sent no key in this batch yet.
  Outbox<Key> first_keys;
  /// Of the others. In place of a block, Key::order has the index of their previous key. Indexes count all
  /// keys of the batch between two ranks, and within a step `first_keys` precede `linked_keys`.
  Outbox<Key> linked_keys;
};

struct StepRemainderMove {
  std::uint32_t step;
  RemainderMove move;
};

/// The counts of one owner in one step. See Numbering.
struct StepNumbering {
  std::uint32_t step;
  PackedId split_block_count;
  PackedId new_block_count;
  PackedId renumbered_size;
};

/// The answers of an owner, by rank and ascending by step. New blocks have *provisional* numbers, which count
/// only those of one owner, from RoundScope::get_next_block.
struct BatchReplies {
  explicit BatchReplies(Rank rank_count)
      : assignments(rank_count), moves(rank_count), numberings(rank_count) {}

  Outbox<Assignment> assignments;  ///< One for each key.
  Outbox<StepRemainderMove> moves;
  Outbox<StepNumbering> numberings;  ///< Of the steps that have new blocks.
};

class BatchOwner {
 public:
  explicit BatchOwner(const RoundScope& scope);

  /// Runs the steps "split" and "number" of the next round. Returns whether there is a conflict: a block with
  /// two subblocks that are untouched, or vetoed in `values`.
  bool split_blocks(StepKeys keys, const StepValues& values);

  /// Whether the last step has made a new block.
  bool has_split() const { return numbering_.new_block_count != 0; }

  /// Returns the replies to the steps since the last call.
  BatchReplies take_replies();

  /// Updates the sizes of the old blocks, and returns the announcements of the new ones.
  /// `resolve_block` maps provisional numbers to final ones.
  Outbox<BlockMemberCount> announce_blocks(absl::FunctionRef<BlockId(BlockId)> resolve_block);

 private:
  static constexpr std::uint32_t kNoLink = UINT32_MAX;

  /// The members of an old block that have sent the same keys so far. Unless it is empty, it is a block of
  /// the current round. Its touched members leave for new nodes, even those that retain the number.
  struct Node {
    BlockSortKey order;  ///< Of the old block.
    BlockId block;       ///< Old or provisional. kNoBlock for a leaf, which no block table lists.
    StateCount weighted_size;
    std::uint32_t last_holder;  ///< In `holders_`. kNoLink if the members have sent no key.
    std::uint32_t step_order;   ///< Within a step, its index among the touched nodes. Otherwise kNoLink.
  };
  using OrderedNode = SortKey<BlockSortKey, std::uint32_t>;
  struct HolderLink {
    Rank rank;
    std::uint32_t previous;
  };

  Outbox<Key> find_nodes(StepKeys keys);
  Buffer<OrderedNode> order_nodes(Outbox<Key>& keys);
  void number_node(std::uint32_t node_index, const Tally& tally, NumberingDecision& decision);
  void record_keys(const KeyGroups& groups, std::span<const Assignment> assignments,
                   std::uint32_t first_node);
  void for_each_holder(const Node& node, auto visit) const;

  const RoundScope& scope_;
  Buffer<Node> nodes_;
  absl::flat_hash_map<BlockSortKey, std::uint32_t> root_nodes_;  ///< By the order of an old block.
  Buffer<HolderLink> holders_;
  std::vector<Buffer<std::uint32_t>> key_nodes_;  ///< By source, the node that each of its keys led to.
  std::uint32_t step_ = 0;
  Numbering numbering_;               ///< Of `step_`.
  StateId next_block_;                ///< Provisional.
  Buffer<StepNumbering> numberings_;  ///< Since take_replies.
  BatchReplies replies_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
