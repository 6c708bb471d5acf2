// Differential tests of the engine with 64-bit IDs against that with 32-bit IDs.
#include <gtest/gtest.h>

#include "tests/engine/simulated_job.h"
#include "tests/support/moore.h"

namespace dfamin {
namespace {

#ifdef NDEBUG
constexpr std::uint64_t kCaseCount = 300;
#else
constexpr std::uint64_t kCaseCount = 30;  // Sanitizer builds are ten times slower.
#endif

/// Reaches every form of a round, the jumps and the renumbering with small automata.
RefineOptions choose_options(RandomEngine& random) {
  constexpr std::array kJumpModes{JumpMode::kOff, JumpMode::kForced, JumpMode::kAutomatic};
  RefineOptions options{.seed = kFirstSeed + static_cast<std::uint32_t>(random() % 2),
                        .jump_mode = kJumpModes[random() % kJumpModes.size()],
                        .rounds_per_jump = 8};
  if (random() % 3 == 0) options.renumbering_mode = RenumberingMode::kAlways;
  options.heavy_block_size = 2U << random() % 8;
  options.batch_record_count = 8U << random() % 9;
  options.spread_key_count = 1U << random() % 6;
  options.narrow_state_count = (1U << random() % 8) - 1;
  return options;
}

void compare_widths(const Automaton& input, RandomEngine& random) {
  const RefineOptions options = choose_options(random);
  SimulatedJob expected(input, 1 + random() % 3, random());
  ASSERT_TRUE(expected.run_epoch(options));

  SimulatedJob job(input, 1 + random() % 7, random(), IdWidth::k64);
  if (random() % 4 == 0 && options.renumbering_mode != RenumberingMode::kAlways)
    job.store_permuted_input(input);
  bool is_finished = false;
  for (std::uint64_t crash_count = random() % 4; crash_count > 0 && !is_finished; --crash_count) {
    is_finished = job.run_epoch(options, 1 + random() % (1 + expected.get_operation_count()));
    job.change_membership();
  }
  ASSERT_TRUE(is_finished || job.run_epoch(options));

  const Checkpoint& result = job.get_checkpoint();
  const MooreResult minimal = minimize_with_moore(input);
  EXPECT_EQ(result.id_width, IdWidth::k64);
  EXPECT_TRUE(job.load_output() == minimal.output);
  EXPECT_EQ(job.load_state_map(), minimal.state_map);
  EXPECT_EQ(result.digest, expected.get_checkpoint().digest);
  EXPECT_EQ(result.block_counts, expected.get_checkpoint().block_counts);
  EXPECT_EQ(result.progress.numbering_digest, expected.get_checkpoint().progress.numbering_digest);
}

void compare_widths(std::uint64_t case_count, const std::function<Automaton(RandomEngine&)>& make_input) {
  const std::uint64_t first_seed = GTEST_FLAG_GET(random_seed);
  for (std::uint64_t seed = first_seed; seed < first_seed + case_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomEngine random(seed);
    EXPECT_NO_THROW(compare_widths(make_input(random), random));
  }
}

TEST(IdWidthTest, NumbersShallowAutomataEqually) {
  compare_widths(kCaseCount, [](RandomEngine& random) {
    Automaton input = make_shallow_automaton(random, 300);
    if (random() % 4 == 0) append_unreachable_states(random, 300, input);
    return input;
  });
}

TEST(IdWidthTest, NumbersDeepAutomataEqually) {
  compare_widths(kCaseCount / 3, [](RandomEngine& random) {
    return random() % 4 == 0 ? make_scrambled_cycles(random, 100) : make_deep_automaton(random, 100);
  });
}

TEST(IdWidthTest, NumbersLargeAndDenseAutomataEqually) {
  compare_widths(kCaseCount / 15, [](RandomEngine& random) {
    return random() % 2 == 0 ? make_shallow_automaton(random, 15000) : make_dense_automaton(random, 300);
  });
}

}  // namespace
}  // namespace dfamin
