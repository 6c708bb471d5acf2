// The sender's part of a round batch: which key each state has sent in each step.
#pragma once

#include "refine/rounds/batch_owner.h"

namespace dfamin {

class BatchKeys {
 public:
  /// `last_keys` has kNoState for each position, and has that again after apply_assignments.
  BatchKeys(const RoundScope& scope, IndexedBuffer<Position, std::uint32_t>& last_keys);

  /// A KeyCollector::KeyEditor. Replaces the block of each state that has sent a key by a link to that key.
  void link_keys(std::span<const StateFingerprint> states, std::span<Key> keys) const;

  /// Records `keys` as those of the next step, and returns them by owner.
  StepKeys route_keys(const RoundKeys& keys);

  /// Applies the first `moves.size()` steps, and forgets the later ones. `assignments` are by owner, and
  /// `moves` by step. Both have final numbers. Returns the changes of the last step.
  PendingMessages apply_assignments(const Outbox<Assignment>& assignments,
                                    std::span<const Buffer<RemainderMove>> moves);

 private:
  struct Route {
    Rank owner;
    std::uint32_t index;  ///< See StepKeys::linked_keys.
  };
  struct Step {
    Buffer<TouchedState> states;  ///< With indexes from `first_key` on.
    std::uint32_t first_key;
    std::uint32_t key_count;
  };

  const RoundScope& scope_;
  IndexedBuffer<Position, std::uint32_t>& last_keys_;  ///< Indexes into `routes_`.
  Buffer<Route> routes_;
  Buffer<std::uint32_t> key_counts_;  ///< By owner.
  std::vector<Step> steps_;
};

}  // namespace dfamin
