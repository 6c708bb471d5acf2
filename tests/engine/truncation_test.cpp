// Whole jobs with 64-bit IDs, in which the upper half of the IDs counts as too large for 32 bits. Each rank's
// own values stay far below those. A failure is a std::overflow_error, or an assertion of a TypedIndex in a
// sanitizer build: `catch throw` in gdb shows the line.
#include <gtest/gtest.h>

#include <map>

#include "generate/generator.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

constexpr StateNumber kStateCount = 1U << 18;
constexpr Rank kRankCount = 32;

struct TruncationCase {
  friend void PrintTo(const TruncationCase& test_case, std::ostream* stream) { *stream << test_case.name; }

  std::string name;
  GeneratorOptions input;
  RefineOptions options;
  bool is_permuted = false;
};

class TruncationTest : public testing::TestWithParam<TruncationCase> {
  void SetUp() override {
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "takes too long, and adds no interaction of threads";
#endif
  }
  void TearDown() override { overflow_range = {}; }
};

/// Moves the nonzero labels above the IDs, because a table holds both in one type.
void raise_labels(std::span<Label> labels) {
  std::map<Label, Label> new_labels{{0, 0}};
  for (Label& label : labels)
    label = new_labels.try_emplace(label, 2 * kStateCount + new_labels.size()).first->second;
}

const TruncationCase kCases[] = {
    {"SweepRounds", {"product", kStateCount, 8, 1, 1.2, 40}, {.min_swept_state_count = 0}},
    {"Renumbering",
     {"ids", kStateCount, 4, 1, 1.2, 1, StateNumbering::kSharded},
     {.renumbering_mode = RenumberingMode::kAlways, .min_swept_state_count = 0},
     true},
    {"SweepRoundsAndJumps",
     {"mixed", kStateCount, 4, 1, 1.2, 30, StateNumbering::kDepthFirst},
     {.jump_mode = JumpMode::kForced, .min_swept_state_count = 0, .max_sweep_round_count = 3}},
    {"RandomTargetsInASecondAttempt", {"random", kStateCount, 3, 1, 1.2}, {.seed = kFirstSeed + 1}},
};

INSTANTIATE_TEST_SUITE_P(All, TruncationTest, testing::ValuesIn(kCases),
                         [](const auto& info) { return info.param.name; });

TEST_P(TruncationTest, KeepsIdsOutOfNarrowTypes) {
  const TruncationCase& test_case = GetParam();
  const auto generator = make_generator(test_case.input);
  Automaton input = generator->generate_automaton();
  raise_labels(input.rows.labels);
  SimulatedJob expected(input, 2, /*seed=*/1);
  ASSERT_TRUE(expected.run_epoch(test_case.options));

  SimulatedJob job(input, kRankCount, /*seed=*/1, IdWidth::k64);
  if (test_case.is_permuted) job.store_permuted_input(input);
  overflow_range = {kStateCount / 2, kStateCount / 2 + 1};
  job.schedule_commit_crashes(2);
  bool is_finished = job.run_epoch(test_case.options);
  job.schedule_commit_crashes(UINT32_MAX);
  if (!is_finished) {
    job.change_membership();
    is_finished = job.run_epoch(test_case.options);
  }
  ASSERT_TRUE(is_finished);

  const Checkpoint& result = job.get_checkpoint();
  EXPECT_EQ(result.quotient.output.shape.state_count, generator->get_minimal_state_count());
  EXPECT_EQ(result.digest, expected.get_checkpoint().digest);
  EXPECT_EQ(result.progress.numbering_digest, expected.get_checkpoint().progress.numbering_digest);
}

}  // namespace
}  // namespace dfamin
