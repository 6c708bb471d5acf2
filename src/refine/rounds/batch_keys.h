// The sender's part of a round batch: which key each state has sent in each step.
#pragma once

#include "refine/rounds/batch_owner.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

class BatchKeys {
 public:
  explicit BatchKeys(const RoundScope& scope) : scope_(scope), key_counts_(scope.shard.rank_count, 0) {}

  /// Records `keys` as those of the next step, and returns them by owner. Links each of their states to its
  /// key (RankPartition::link_member), so that its next key names this one.
  StepKeys route_keys(const RoundKeys& keys);

  /// Removes all links from the partition. No call of route_keys may follow.
  void restore_blocks();

  /// Requires restore_blocks. Applies the first `moves.size()` steps, and forgets the later ones.
  /// `assignments` are by owner, and `moves` by step. Both have final numbers. Returns the changes of the
  /// last step.
  PendingMessages apply_assignments(const Outbox<Assignment>& assignments,
                                    std::span<const Buffer<RemainderMove>> moves);

 private:
  struct Route {
    BlockId old_block;
    Rank owner;
    std::uint32_t index;  ///< See StepKeys::linked_keys.
  };
  struct Step {
    Buffer<TouchedState> states;  ///< With indexes from `first_key` on.
    std::uint32_t first_key;
    std::uint32_t key_count;
  };

  const RoundScope& scope_;
  Buffer<Route> routes_;
  Buffer<std::uint32_t> key_counts_;  ///< By owner.
  std::vector<Step> steps_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
