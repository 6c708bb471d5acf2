// Decides when round batches start and end. A batch orders new blocks differently from single rounds, so
// every decision depends on the input alone, and never on the ranks, their memory or a recovery.
#pragma once

#include "refine/rounds/round_plan.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A longer batch would save under 6% of the exchanges, and delay the checkpoints.
inline constexpr std::uint32_t kMaxBatchRoundCount = 32;

/// Whether a batch starts in round `context.checkpoint.progress.round`.
bool is_batch_due(const RefineContext& context);

/// Whether the next batch elects pivots (hot_states.h).
inline bool is_election_due(const Checkpoint& checkpoint) {
  return checkpoint.batch_schedule.cost_until_election == 0;
}

/// Postpones the next batch if the round of `totals`, which `checkpoint` has just counted, is too wide or too
/// narrow for one.
void schedule_after_round(Checkpoint& checkpoint, const RoundTotals& totals);

/// Postpones the next batch unless the last one has paid. `checkpoint` has just counted its `round_count`
/// rounds, which is 0 if its first step was discarded. `propagation_cost` is that of all its steps.
/// `hot_state_count` decides when the next election is due.
void schedule_after_batch(Checkpoint& checkpoint, std::uint32_t round_count, std::uint64_t propagation_cost,
                          StateCount hot_state_count);

/// The cost of propagating a change of a state: 1 for sending it, and 1 for every 16 transitions into it.
constexpr std::uint32_t get_propagation_cost(std::uint32_t in_degree) { return 1 + in_degree / 16; }

/// The cost of sending one record to all ranks, of which there is about one for every 2^21 states.
constexpr std::uint32_t estimate_broadcast_cost(StateCount state_count) {
  return narrow_cast(1 + (state_count >> 23));
}

/// No step may cost this much, so costs can saturate here.
inline constexpr std::uint32_t kMaxPropagationCost = (1U << 27) - 1;

constexpr std::uint32_t saturate_cost(std::uint64_t cost) {
  return std::min(saturate_to_32_bits(cost), kMaxPropagationCost);
}

/// Sums over the touched states of one step of a batch.
struct StepCounts {
  std::uint64_t touched_count = 0;
  std::uint64_t heavy_count = 0;       ///< The states of heavy blocks.
  std::uint64_t propagation_cost = 0;  ///< An upper bound: it includes the cold states with a vetoed value.
};

enum class StepVerdict {
  kContinue,  ///< The step counts, and its speculative changes start the next one.
  kFinish,    ///< The step counts, and is the last.
  kDiscard,   ///< The step is too wide for a batch.
};

/// The limits of one batch.
class BatchBudget {
 public:
  explicit BatchBudget(StateCount state_count) : state_count_(state_count) {}

  /// Evaluates the `counts` of one rank, before add_changes. The whole step gets no milder verdict.
  StepVerdict evaluate_share(const StepCounts& counts) const;

  /// Charges the propagation `cost` of the changes that have started the next step.
  void add_changes(std::uint64_t cost);

  /// Follows add_changes. Larger `counts` never get a milder verdict.
  StepVerdict evaluate_step(const StepCounts& counts) const;

  void add_step(const StepCounts& counts);

  /// The cost is the sum over add_changes.
  const StepCounts& get_totals() const { return totals_; }

 private:
  std::uint64_t state_count_;
  StepCounts totals_;
  /// The least cost of any step so far estimates that of a plain round.
  std::uint64_t min_cost_ = kMaxPropagationCost;
  std::uint64_t plain_cost_ = 0;  ///< The sum of `min_cost_` over the steps.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
