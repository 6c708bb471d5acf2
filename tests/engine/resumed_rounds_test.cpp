#include <gtest/gtest.h>

#include "generate/generator.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

TEST(ResumedRounds, DoNotEvaluateTheFinalPassAgain) {
  const Automaton input =
      make_generator({.family = "ids", .state_count = 4000, .symbol_count = 8})->generate_automaton();
  const RefineOptions options{.min_hashed_state_count = 0};
  const auto resume_after_last_pass = [&](SimulatedJob& job, std::uint32_t has_final_traces) {
    job.schedule_commit_crashes(0);
    while (job.get_checkpoint().has_final_traces == 0) ASSERT_FALSE(job.run_epoch(options));
    job.schedule_commit_crashes(UINT32_MAX);
    job.get_checkpoint().has_final_traces = has_final_traces;  // Version 7 lacks the field.
    ASSERT_TRUE(job.run_epoch(options));
  };
  SimulatedJob evaluating_job(input, 1, 1);
  SimulatedJob job(input, 1, 1);
  resume_after_last_pass(evaluating_job, 0);
  resume_after_last_pass(job, 1);
  EXPECT_LT(job.get_operation_count(), evaluating_job.get_operation_count());
  EXPECT_EQ(job.get_checkpoint().progress.numbering_digest,
            evaluating_job.get_checkpoint().progress.numbering_digest);
}

TEST(ResumedRounds, CommitBeforeTheTimerIsDue) {
  constexpr std::uint32_t kDepth = 1000;
  const Automaton input =
      make_generator({.family = "layered", .state_count = 4000, .symbol_count = 4, .depth = kDepth})
          ->generate_automaton();
  const RefineOptions options{.jump_mode = JumpMode::kOff};
  SimulatedJob job(input, 2, 0);
  const Progress& progress = job.get_checkpoint().progress;
  for (std::uint64_t limit = 20; progress.round == 0; limit += 20)
    ASSERT_FALSE(job.run_epoch(options, limit));
  job.disable_checkpoint_timer();
  // An epoch is too short for all rounds, whose end would commit them.
  for (std::uint32_t epoch = 0; epoch < 100 && progress.round < kDepth / 2; ++epoch)
    ASSERT_FALSE(job.run_epoch(options, /*operation_limit=*/300));
  EXPECT_GE(progress.round, kDepth / 2);
}

}  // namespace
}  // namespace dfamin
