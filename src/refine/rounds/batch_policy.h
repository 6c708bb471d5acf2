// Decides when round batches start and end. A batch orders new blocks differently from single rounds, so
// every decision depends on the input alone, and never on the ranks, their memory or a recovery.
#pragma once

#include "refine/rounds/round_plan.h"

namespace dfamin {

/// A longer batch would save under 6% of the exchanges, and delay the checkpoints.
inline constexpr std::uint32_t kMaxBatchRoundCount = 32;

/// Whether a batch starts in round `context.checkpoint.progress.round`.
bool is_batch_due(const RefineContext& context);

/// Postpones the next batch if the round of `totals`, which `checkpoint` has just counted, is too wide or too
/// narrow for one.
void schedule_after_round(Checkpoint& checkpoint, const RoundTotals& totals);

/// Postpones the next batch unless the last one has paid. `checkpoint` has just counted its `round_count`
/// rounds. `propagation_cost` is that of all its steps.
void schedule_after_batch(Checkpoint& checkpoint, std::uint32_t round_count, std::uint64_t propagation_cost);

/// The cost of propagating a change of a state: 1 for sending it, and 1 for every 16 transitions into it.
constexpr std::uint32_t get_propagation_cost(std::uint32_t in_degree) { return 1 + in_degree / 16; }

/// Sums over the touched states of one step of a batch.
struct StepCounts {
  std::uint64_t touched_count = 0;
  std::uint64_t heavy_count = 0;  ///< The states of heavy blocks.
  std::uint64_t propagation_cost = 0;
};

enum class StepVerdict {
  kContinue,  ///< The step counts, and its speculative changes start the next one.
  kFinish,    ///< The step counts, and is the last.
  kDiscard,   ///< The step is too wide for a batch.
};

/// The limits of one batch.
class BatchBudget {
 public:
  /// No step may cost this much, so costs can saturate here.
  static constexpr std::uint32_t kMaxCost = (1U << 29) - 1;

  explicit BatchBudget(StateId state_count) : state_count_(state_count) {}

  /// Sets the propagation cost of the exact changes that started the batch.
  void set_exact_cost(std::uint64_t cost) { min_cost_ = cost; }

  /// Larger `counts` never get a milder verdict, so a rank can judge its own share in advance.
  StepVerdict judge_step(const StepCounts& counts) const;

  void add_step(const StepCounts& counts);
  const StepCounts& get_totals() const { return totals_; }

 private:
  std::uint64_t state_count_;
  StepCounts totals_;
  /// The least cost of any step so far estimates that of a plain round.
  std::uint64_t min_cost_ = kMaxCost;
  std::uint64_t plain_cost_ = 0;  ///< The sum of `min_cost_` over the steps.
};

}  // namespace dfamin
