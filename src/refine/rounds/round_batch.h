// Runs m narrow rounds in m + 2 exchanges, in place of 3m.
//
// A plain round waits for the new blocks before it tells the predecessors of their members. In a batch, every
// touched state instead tells its predecessors a hash of its fingerprint at once. Two members of a block send
// equal hashes exactly if they stay together, so the next fingerprints split the blocks as a plain round
// would. The price is that states which keep their block send too. The keys of each *step* travel in the same
// exchange, and one reply at the end has the numbers of all steps.
#pragma once

#include "refine/rounds/round_scope.h"

namespace dfamin {

struct BatchResult {
  /// For each round. Empty if the first one is too wide for a batch.
  Buffer<StateId> new_block_counts;
  RoundResult last_round;
  std::uint64_t touched_count = 0;  ///< In all rounds, on all ranks.
};

class BatchRunner {
 public:
  /// The arguments outlive this object.
  BatchRunner(const RoundScope& scope, Fingerprints& fingerprints, KeyCollector& collector)
      : scope_(scope), fingerprints_(fingerprints), collector_(collector) {}

  /// Returns the propagation cost (batch_policy.h) of the local `changes`.
  std::uint64_t sum_propagation_costs(const Subscriptions& subscriptions,
                                      std::span<const ChildChange> changes) const;

  /// Collective. Runs up to `max_round_count` rounds. `keys` are those of the first, and stay valid if no
  /// round is run. `exact_cost` is sum_propagation_costs of the changes that caused them.
  BatchResult run_batch(const Subscriptions& subscriptions, RoundKeys& keys, std::uint64_t exact_cost,
                        std::uint32_t max_round_count);

  /// Frees 4 bytes a state until the next batch.
  void release_memory() { last_keys_ = {}; }

 private:
  const RoundScope& scope_;
  Fingerprints& fingerprints_;
  KeyCollector& collector_;
  IndexedBuffer<Position, std::uint32_t> last_keys_;  ///< For BatchKeys.
};

}  // namespace dfamin
