// Runs m narrow rounds in m + 2 exchanges, in place of 3m.
//
// A plain round waits for the new blocks before it tells the predecessors of their members. In a batch, every
// touched state instead tells its predecessors a hash of its fingerprint at once. Two members of a block send
// equal hashes exactly if they stay together, so the next fingerprints split the blocks as a plain round
// would. The price is that states which keep their block send too. The keys of each *step* travel in the same
// exchange, and one reply at the end has the numbers of all steps.
#pragma once

#include "refine/rounds/batch_policy.h"
#include "refine/rounds/round_scope.h"

namespace dfamin {

struct BatchResult {
  /// For each round. Empty if the first one is too wide for a batch.
  Buffer<StateId> new_block_counts;
  RoundResult last_round;
  StepCounts totals;  ///< Of all rounds and ranks.
};

struct BatchTask {
  const Subscriptions& subscriptions;
  Fingerprints& fingerprints;
  KeyCollector& collector;
  std::uint64_t exact_cost;  ///< sum_propagation_costs of the changes that started the first round.
  std::uint32_t max_round_count;
};

/// Returns the propagation cost (batch_policy.h) of the local `changes`.
std::uint64_t sum_propagation_costs(const Shard& shard, const Subscriptions& subscriptions,
                                    const ChangePages& changes);

/// Collective. `keys` are those of the first round, and stay valid if no round is run.
BatchResult run_round_batch(const RoundScope& scope, const BatchTask& task, RoundKeys& keys);

}  // namespace dfamin
