// journal/round-batches.md has the measurements behind the constants.
#include "refine/rounds/batch_policy.h"

namespace dfamin {
namespace {

// Limits, as divisors of the state count:
/// A wider step takes much longer than the exchanges that a batch saves.
constexpr std::uint64_t kStepTouchedDivisor = 32;
constexpr std::uint64_t kRenumberedDivisor = 64;
/// Speculative changes are longer than exact ones. Beyond this cost, their bytes outweigh two exchanges.
constexpr std::uint64_t kStepCostDivisor = 16;
/// This cost takes about as long as the two exchanges of a restart, which ends the waste.
constexpr std::uint64_t kWastedCostDivisor = 32;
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
constexpr std::uint32_t kMaxBackoffRoundCount = 8;

}  // namespace

bool is_batch_due(const RefineContext& context) {
  const std::uint32_t round = context.checkpoint.progress.round;
  return context.shard.shape.state_count >= context.options.min_batched_state_count &&
         round > kLastGatherRound && round >= context.checkpoint.batch_schedule.next_round;
}

void schedule_next_batch(Checkpoint& checkpoint, const RoundTotals& totals, std::uint32_t batch_round_count) {
  const std::uint64_t state_count = checkpoint.input.shape.state_count;
  const std::uint32_t round = checkpoint.progress.round;
  BatchSchedule& schedule = checkpoint.batch_schedule;
  if (batch_round_count > 1) schedule.backoff_round_count = 0;
  if (batch_round_count == 1) {
    schedule.backoff_round_count = std::clamp(2 * schedule.backoff_round_count, 1U, kMaxBackoffRoundCount);
    schedule.next_round = round + schedule.backoff_round_count;
  }
  const bool is_wide = totals.renumbered_size > state_count / kRenumberedDivisor + kMinLimit ||
                       totals.touched_count > state_count / kStepTouchedDivisor + kMinLimit;
  const bool is_tiny = fits_tree_round(totals) && totals.touched_count <= state_count / kTreeTouchedDivisor;
  if (is_wide || is_tiny) schedule.next_round = std::max(schedule.next_round, round + 1);
}

StepVerdict BatchBudget::judge_step(const StepCounts& counts) const {
  if (counts.touched_count > get_limit(kStepTouchedDivisor) ||
      counts.heavy_count > get_limit(kStepHeavyDivisor))
    return StepVerdict::kDiscard;
  BatchBudget next = *this;
  next.add_step(counts);
  // Speculation may double the cost of plain rounds. The allowance beyond that is the work that the ranks
  // could do during an exchange. Both the count of the ranks and that time grow with the state count.
  const std::uint64_t allowance = (state_count_ * state_count_ >> 38) + kMinLimit;
  const std::uint64_t max_wasted_cost = std::min(next.plain_cost_ + allowance, get_limit(kWastedCostDivisor));
  const bool is_affordable = counts.propagation_cost <= get_limit(kStepCostDivisor) &&
                             next.totals_.propagation_cost <= next.plain_cost_ + max_wasted_cost &&
                             next.totals_.touched_count <= get_limit(kBatchTouchedDivisor) &&
                             next.totals_.heavy_count <= get_limit(kBatchHeavyDivisor);
  return is_affordable ? StepVerdict::kContinue : StepVerdict::kFinish;
}

void BatchBudget::add_step(const StepCounts& counts) {
  totals_.touched_count += counts.touched_count;
  totals_.heavy_count += counts.heavy_count;
  totals_.propagation_cost += counts.propagation_cost;
  plain_cost_ += min_cost_;
  min_cost_ = std::min(min_cost_, counts.propagation_cost);
}

std::uint64_t BatchBudget::get_limit(std::uint64_t divisor) const {
  return state_count_ / divisor + kMinLimit;
}

}  // namespace dfamin
