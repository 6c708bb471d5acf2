// journal/round-batches.md has the measurements behind the constants.
#include "refine/rounds/batch_policy.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

// Limits, as divisors of the state count:
/// A wider step takes much longer than the exchanges that a batch saves.
constexpr std::uint64_t kStepTouchedDivisor = 32;
constexpr std::uint64_t kRenumberedDivisor = 64;
/// Speculative changes are longer than exact ones. Beyond this cost, their bytes outweigh two exchanges.
constexpr std::uint64_t kStepCostDivisor = 16;
/// Bounds the waste of a batch where a large job runs on few machines, whose exchanges are fast.
constexpr std::uint64_t kWastedCostDivisor = 16;
/// A batch cannot spread a heavy block, so one owner may receive a key for each of its touched states.
constexpr std::uint64_t kStepHeavyDivisor = 2048;
/// A batch holds up to 70 bytes per touched state until it ends, and so needs less memory than a wide round.
constexpr std::uint64_t kBatchTouchedDivisor = 8;
constexpr std::uint64_t kBatchHeavyDivisor = 256;
/// Added to each limit. It matters only for the small automata of tests.
constexpr std::uint64_t kMinLimit = 32;

/// The tree takes 64 touched states of each rank, and a rank has about 2^21 states.
constexpr std::uint64_t kTreeTouchedDivisor = 1U << 15;
/// A failed batch wastes some bytes but hardly an exchange, so it is retried soon.
constexpr std::uint32_t kMaxBackoffRoundCount = 16;
/// A batch of this length saves over half of the exchanges, and so is worth its cost even where
/// estimate_exchange_cost denies that: the job may run on many more machines than it needs.
constexpr std::uint32_t kLongBatchRoundCount = 6;
/// An election costs about 2 for each hot state, so elections add at most a sixteenth to the batches.
constexpr std::uint64_t kElectionCostFactor = 32;

std::uint64_t get_limit(std::uint64_t state_count, std::uint64_t divisor) {
  return state_count / divisor + kMinLimit;
}

/// Returns the propagation cost that takes as long as an empty exchange, on a cluster with 5 million states a
/// machine. Both the count of the ranks and the time of an exchange grow with the state count.
std::uint64_t estimate_exchange_cost(std::uint64_t state_count) {
  constexpr Uint128 kMaxCost = 1U << 31;
  return static_cast<std::uint64_t>(std::min(Uint128{state_count} * state_count >> 33, kMaxCost)) +
         4 * kMinLimit;
}

/// A touch costs about 4, so a wider round takes longer than the two exchanges that a batch saves, and a
/// failed batch loses several such rounds. Small jobs get more, because they may run on many machines.
std::uint64_t get_max_start_touched_count(std::uint64_t state_count) {
  constexpr std::uint64_t kSmallJobDivisor = 512;
  constexpr std::uint64_t kMinTouchedCount = 1U << 14;
  return std::min(
      std::max({estimate_exchange_cost(state_count) / 2, state_count / kSmallJobDivisor, kMinTouchedCount}),
      get_limit(state_count, kStepTouchedDivisor));
}

void postpone_batch(Checkpoint& checkpoint, std::uint32_t round_count) {
  std::uint32_t& next_round = checkpoint.batch_schedule.next_round;
  next_round = std::max(next_round, checkpoint.progress.round + round_count);
}

}  // namespace

bool is_batch_due(const RefineContext& context) {
  const std::uint32_t round = context.checkpoint.progress.round;
  return context.shard.shape.state_count >= context.options.min_batched_state_count &&
         round > kLastGatherRound && round >= context.checkpoint.batch_schedule.next_round;
}

void schedule_after_round(Checkpoint& checkpoint, const RoundTotals& totals) {
  const StateNumber state_count = checkpoint.input.shape.state_count;
  const bool is_wide = totals.renumbered_size > get_limit(state_count, kRenumberedDivisor) ||
                       totals.touched_count > get_max_start_touched_count(state_count);
  const bool is_tiny = fits_tree_round(totals) && totals.touched_count <= state_count / kTreeTouchedDivisor;
  if (is_wide || is_tiny) postpone_batch(checkpoint, 1);
}

void schedule_after_batch(Checkpoint& checkpoint, std::uint32_t round_count, std::uint64_t propagation_cost,
                          StateCount hot_state_count) {
  const std::uint64_t exchange_cost = estimate_exchange_cost(checkpoint.input.shape.state_count);
  std::uint64_t& cost_until_election = checkpoint.batch_schedule.cost_until_election;
  if (cost_until_election == 0) cost_until_election = kElectionCostFactor * hot_state_count;
  cost_until_election -= std::min(cost_until_election, propagation_cost + round_count * exchange_cost);

  // Speculation makes a change about 1.5 times as expensive. A batch of one round saves no exchange, but the
  // chance that the next one is longer is worth an eighth of one.
  const bool is_profitable =
      round_count >= kLongBatchRoundCount ||
      (round_count > 0 && 2 * exchange_cost * (round_count - 1) + exchange_cost / 8 > propagation_cost / 2);
  std::uint32_t& backoff_round_count = checkpoint.batch_schedule.backoff_round_count;
  backoff_round_count = is_profitable ? 0 : std::clamp(2 * backoff_round_count, 1U, kMaxBackoffRoundCount);
  postpone_batch(checkpoint, backoff_round_count);
}

StepVerdict BatchBudget::evaluate_share(const StepCounts& counts) const {
  if (counts.touched_count > get_limit(state_count_, kStepTouchedDivisor) ||
      counts.heavy_count > get_limit(state_count_, kStepHeavyDivisor))
    return StepVerdict::kDiscard;
  const bool is_affordable =
      counts.propagation_cost < kMaxPropagationCost &&
      counts.propagation_cost <= get_limit(state_count_, kStepCostDivisor) &&
      totals_.touched_count + counts.touched_count <= get_limit(state_count_, kBatchTouchedDivisor) &&
      totals_.heavy_count + counts.heavy_count <= get_limit(state_count_, kBatchHeavyDivisor);
  return is_affordable ? StepVerdict::kContinue : StepVerdict::kFinish;
}

void BatchBudget::add_changes(std::uint64_t cost) {
  totals_.propagation_cost += cost;
  min_cost_ = std::min(min_cost_, cost);
  plain_cost_ += min_cost_;
}

StepVerdict BatchBudget::evaluate_step(const StepCounts& counts) const {
  const std::uint64_t plain_cost = plain_cost_ + min_cost_;
  const std::uint64_t max_wasted_cost = std::min((plain_cost + estimate_exchange_cost(state_count_)) / 4,
                                                 get_limit(state_count_, kWastedCostDivisor));
  const bool is_affordable =
      totals_.propagation_cost + counts.propagation_cost <= plain_cost + max_wasted_cost;
  return std::max(evaluate_share(counts), is_affordable ? StepVerdict::kContinue : StepVerdict::kFinish);
}

void BatchBudget::add_step(const StepCounts& counts) {
  totals_.touched_count += counts.touched_count;
  totals_.heavy_count += counts.heavy_count;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
