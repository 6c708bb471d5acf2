// Runs m narrow rounds in m + 2 exchanges, in place of 3m.
//
// A plain round waits for the new blocks before it tells the predecessors of their members. In a batch, every
// touched state instead tells its predecessors a hash of its fingerprint at once. Two members of a block send
// equal hashes exactly if they stay together, so the next fingerprints split the blocks as a plain round
// would. The keys of each *step* travel in the same exchange, and the numbers are applied at the end.
//
// The price is that states which keep their block send too. So a hot state that expects to keep its block
// *vetoes* its hash, and all ranks drop every change with that hash. That is exact while each block has at
// most one silent subblock. Otherwise the block's owner reports a *conflict*, which ends the batch.
#pragma once

#include "refine/rounds/batch_policy.h"
#include "refine/rounds/hot_states.h"
#include "refine/rounds/propagation.h"
#include "refine/rounds/round_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct BatchResult {
  /// For each round. Empty if the first one is too wide for a batch.
  Buffer<StateId> new_block_counts;
  RoundResult last_round;
  StepCounts totals;  ///< Of all rounds and ranks.
};

struct BatchTask {
  Propagator& propagator;
  HotStates& hot_states;
  Fingerprints& fingerprints;
  KeyCollector& collector;
  std::uint32_t max_round_count;
  bool elects_pivots;  ///< Has no effect if no round is run.
};

/// Collective. Delivers `pending`, which the previous round has left. If no round is run, `keys` are set to
/// those of the first one.
BatchResult run_round_batch(const RoundScope& scope, const BatchTask& task, PendingMessages pending,
                            RoundKeys& keys);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
