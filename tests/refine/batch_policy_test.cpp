// The limits of round batches, at state counts that the engine's tests do not reach.
#include "refine/rounds/batch_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace dfamin {
namespace {

constexpr StateId kStateCount = 2'000'000'000;

/// Returns the steps of a batch whose cost starts at `cost`, and then grows by `growth_factor` in each.
std::uint32_t count_steps(StateId state_count, std::uint64_t cost, double growth_factor) {
  BatchBudget budget(state_count);
  StepCounts counts{.touched_count = 1000, .propagation_cost = cost};
  std::uint32_t step_count = 1;
  for (; step_count < kMaxBatchRoundCount; ++step_count) {
    budget.add_changes(counts.propagation_cost);
    counts.propagation_cost *= growth_factor;
    if (budget.evaluate_step(counts) != StepVerdict::kContinue) break;
    budget.add_step(counts);
  }
  return step_count;
}

TEST(BatchBudget, ContinuesWhileSpeculationWastesNothing) {
  EXPECT_EQ(count_steps(kStateCount, kStateCount / 50, 1), kMaxBatchRoundCount);
}

TEST(BatchBudget, AllowsMoreWasteInLargerJobs) {
  EXPECT_EQ(count_steps(1U << 23, 1000, 10), 1);
  EXPECT_EQ(count_steps(kStateCount, 1000, 10), 6);
}

TEST(BatchBudget, DiscardsAStepThatCouldOverloadAnOwner) {
  const BatchBudget budget(kStateCount);
  EXPECT_EQ(budget.evaluate_step({4'000'000, 0, 4'000'000}), StepVerdict::kContinue);
  EXPECT_EQ(budget.evaluate_step({4'000'000, 4'000'000, 4'000'000}), StepVerdict::kDiscard);
}

// Whether the cost of a rank saturates depends on the rank count.
TEST(BatchBudget, NeverContinuesAfterASaturatedCost) {
  EXPECT_EQ(count_steps(kMaxStateCount, kMaxPropagationCost, 1), 1);
}

// A rank omits the messages that its own counts rule out, before it knows the exact cost.
TEST(BatchBudget, JudgesAShareNoMoreStrictlyThanTheWhole) {
  std::mt19937_64 random(1);
  const auto draw_count = [&] { return random() >> (35 + random() % 16); };
  for (int index = 0; index < 100'000; ++index) {
    BatchBudget budget(kStateCount);
    const StepCounts share{draw_count(), draw_count() / 64, draw_count()};
    const StepVerdict share_verdict = budget.evaluate_share(share);
    budget.add_changes(draw_count());
    ASSERT_GE(budget.evaluate_step({share.touched_count + draw_count(), share.heavy_count + draw_count() / 64,
                                    share.propagation_cost + draw_count()}),
              share_verdict);
  }
}

TEST(BatchSchedule, StartsAfterWiderRoundsInLargerJobs) {
  for (const StateId state_count : {kStateCount / 16, kStateCount}) {
    Checkpoint checkpoint{.input = {{state_count, 64, 0}}};
    schedule_after_round(checkpoint, {.touched_count = state_count / 1000});
    EXPECT_EQ(checkpoint.batch_schedule.next_round, 0);
    schedule_after_round(checkpoint, {.touched_count = state_count / 100});
    EXPECT_EQ(checkpoint.batch_schedule.next_round, state_count == kStateCount ? 0 : 1);
  }
}

TEST(BatchSchedule, BacksOffAfterDiscardedBatches) {
  Checkpoint checkpoint{.input = {{kStateCount, 64, 0}}};
  for (const auto& [round_count, expected_delay] :
       {std::pair{0, 1}, {0, 2}, {0, 4}, {0, 8}, {0, 16}, {0, 16}, {1, 0}, {0, 1}}) {
    checkpoint.progress.round += 100;
    schedule_after_batch(checkpoint, round_count, /*propagation_cost=*/100'000, /*hot_state_count=*/0);
    EXPECT_EQ(checkpoint.batch_schedule.next_round, checkpoint.progress.round + expected_delay);
  }
}

TEST(BatchSchedule, BacksOffAfterShortBatchesOnlyInSmallJobs) {
  for (const StateId state_count : {1U << 23, kStateCount}) {
    Checkpoint checkpoint{.input = {{state_count, 64, 0}}};
    schedule_after_batch(checkpoint, /*round_count=*/3, /*propagation_cost=*/state_count / 100,
                         /*hot_state_count=*/0);
    EXPECT_EQ(checkpoint.batch_schedule.next_round, state_count == kStateCount ? 0 : 1);
  }
}

TEST(BatchSchedule, ElectsPivotsOnlyAsOftenAsTheBatchesPayFor) {
  constexpr StateId kHotStateCount = 100'000;
  Checkpoint checkpoint{.input = {{1U << 23, 64, 0}}};
  int election_count = 0;
  for (int batch = 0; batch < 300; ++batch) {
    election_count += is_election_due(checkpoint) ? 1 : 0;
    schedule_after_batch(checkpoint, /*round_count=*/1, /*propagation_cost=*/kHotStateCount, kHotStateCount);
  }
  EXPECT_EQ(election_count, 10);
}

}  // namespace
}  // namespace dfamin
