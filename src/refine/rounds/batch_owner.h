// The owner's part of a round batch. The owner of a block at the start of the batch also splits all blocks
// that descend from it, until the batch ends.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "refine/rounds/round_scope.h"

namespace dfamin {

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

/// What an owner sends at the end of a batch, by rank. New blocks have *provisional* numbers, which count
/// only those of one owner, from RoundScope::get_next_block.
struct BatchReplies {
  Outbox<Assignment> assignments;   ///< One for each key.
  Outbox<StepRemainderMove> moves;  ///< Ascending by step.
  /// For each step, the provisional number after its last new block. Empty if there are no new blocks.
  Outbox<StateId> end_blocks;
};

class BatchOwner {
 public:
  explicit BatchOwner(const RoundScope& scope);

  /// Runs the steps "split" and "number" of the next round.
  void split_blocks(StepKeys keys);

  /// The counts of the last step.
  const Numbering& get_numbering() const { return numbering_; }

  /// Ends the batch.
  BatchReplies take_replies();

  /// Updates the sizes of the old blocks, and returns the announcements of the new ones.
  /// `resolve_block` maps provisional numbers to final ones.
  Outbox<BlockMemberCount> announce_blocks(absl::FunctionRef<BlockId(BlockId)> resolve_block);

 private:
  static constexpr std::uint32_t kNoLink = kNoState;

  /// The members of an old block that have sent the same keys so far. Unless it is empty, it is a block of
  /// the current round. Its touched members leave for new nodes, even those that retain the number.
  struct Node {
    std::uint32_t order;  ///< Of the old block.
    BlockId block;        ///< Old or provisional. kNoBlock for a leaf, which no block table lists.
    StateId weighted_size;
    std::uint32_t last_holder;  ///< In `holders_`. kNoLink if the members have sent no key.
    std::uint32_t step_order;   ///< Within a step, its index among the touched nodes. Otherwise kNoLink.
  };
  struct HolderLink {
    Rank rank;
    std::uint32_t previous;
  };

  Outbox<Key> find_nodes(StepKeys keys);
  Buffer<std::uint64_t> order_nodes(Outbox<Key>& keys);
  void number_node(std::uint32_t node_index, const Tally& tally, NumberingDecision& decision);
  void record_keys(const KeyGroups& groups, std::span<const Assignment> assignments,
                   std::uint32_t first_node);
  void for_each_holder(const Node& node, auto visit) const;

  const RoundScope& scope_;
  Buffer<Node> nodes_;
  absl::flat_hash_map<std::uint32_t, std::uint32_t> root_nodes_;  ///< By the order of an old block.
  Buffer<HolderLink> holders_;
  std::vector<Buffer<std::uint32_t>> key_nodes_;  ///< By source, the node that each of its keys led to.
  Numbering numbering_;
  StateId next_block_;  ///< Provisional.
  Buffer<StateId> end_blocks_;
  BatchReplies replies_;
};

}  // namespace dfamin
