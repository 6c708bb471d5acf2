#include <gtest/gtest.h>

#include "generate/generator.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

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
