#include <gtest/gtest.h>

#include "generate/generator.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

TEST(HashRounds, ResumedEpochDoesNotEvaluateTheFinalPassAgain) {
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

}  // namespace
}  // namespace dfamin
