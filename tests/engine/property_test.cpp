// Differential tests of the engine against the naive Moore minimizer.
#include <gmock/gmock.h>

#include <set>

#include "generate/generator.h"
#include "tests/engine/differential.h"

namespace dfamin {
namespace {

TEST(EngineProperty, MinimizesShallowAutomata) {
  for_each_seed(kCaseCount, [](RandomEngine& random) {
    check_automaton(make_shallow_automaton(random, 150), JumpMode::kOff, random);
  });
}

TEST(EngineProperty, MinimizesAutomataWithLargeChunks) {
  for_each_seed(kCaseCount / 100, [](RandomEngine& random) {
    check_automaton(make_shallow_automaton(random, 15000), JumpMode::kAutomatic, random);
  });
}

// Narrow rounds find remainders by a binary search, in which unreachable states must take no part.
TEST(EngineProperty, MinimizesAutomataWithMostlyUnreachableStates) {
  for_each_seed(kCaseCount / 10, [](RandomEngine& random) {
    Automaton input =
        random() % 2 == 0 ? make_shallow_automaton(random, 300) : make_deep_automaton(random, 50);
    append_unreachable_states(random, 12 * input.shape.state_count, input);
    check_automaton(input, random() % 2 == 0 ? JumpMode::kOff : JumpMode::kForced, random);
  });
}

// The sample of rows that decides on gather rounds depends on the rank count, so some cases compare them
// with rounds on the edge index.
TEST(EngineProperty, ResumesGatherRoundsWithTheSameNumbering) {
  for_each_seed(kCaseCount / 20, [](RandomEngine& random) {
    const Automaton input = make_dense_automaton(random, 300);
    const RefineOptions options{.jump_mode = JumpMode::kOff};
    const Checkpoint expected = check_automaton(input, options, random);
    SimulatedJob job(input, choose_rank_count(random), random());
    for (std::uint64_t limit = 8; !job.run_epoch(choose_limits(random, options), limit);
         limit += 1 + limit / 4) {
      job.change_membership();
    }
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
    EXPECT_EQ(job.get_checkpoint().digest, expected.digest);
  });
}

TEST(EngineProperty, ResumesAfterDamageToScratchFilesWithTheSameNumbering) {
  std::uint32_t error_count = 0;
  for_each_seed(kCaseCount / 10, [&](RandomEngine& random) {
    const Automaton input = make_shallow_automaton(random, 300);
    const RefineOptions options{.jump_mode = JumpMode::kOff};
    const Checkpoint expected = check_automaton(input, options, random);
    SimulatedJob job(input, choose_rank_count(random), random());
    job.schedule_scratch_damage(static_cast<std::int64_t>(random() % 60));
    while (!job.run_epoch(choose_limits(random, options))) ASSERT_EQ(job.get_scratch_error_count(), 1);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
    EXPECT_EQ(job.get_checkpoint().digest, expected.digest);
    error_count += job.get_scratch_error_count();
  });
  EXPECT_GT(error_count, 0);
}

TEST(EngineProperty, MinimizesDeepAutomataWithoutJumps) {
  for_each_seed(kCaseCount / 4, [](RandomEngine& random) {
    check_automaton(make_deep_automaton(random, 50), JumpMode::kOff, random);
  });
}

Automaton make_chain(StateId last_state) {
  std::string chain;
  for (StateId state = 1; state <= last_state; ++state) chain += "0: " + std::to_string(state) + " / ";
  return parse_automaton(chain + "1: " + std::to_string(last_state));
}

/// Returns the fewest rounds that jobs on a chain commit within 1,000 operations. An exchange round takes
/// three and a tree round two. A third of the rounds end in a checkpoint.
std::uint32_t count_committed_rounds(std::uint32_t narrow_state_count) {
  const Automaton input = make_chain(600);
  std::vector<std::uint32_t> round_counts;
  for_each_seed(20, [&](RandomEngine& random) {
    SimulatedJob job(input, 2 + random() % 6, random());
    EXPECT_FALSE(
        job.run_epoch({.jump_mode = JumpMode::kOff, .narrow_state_count = narrow_state_count}, 1000));
    if (!job.has_shared_memory()) round_counts.push_back(job.get_checkpoint().progress.round);
  });
  return round_counts.empty() ? 0 : std::ranges::min(round_counts);
}

TEST(EngineProperty, CheckpointsOfExchangeRoundsTakeNoOperations) {
  EXPECT_GT(count_committed_rounds(/*narrow_state_count=*/0), 300);
}

TEST(EngineProperty, CheckpointsOfTreeRoundsTakeOneOperation) {
  EXPECT_GT(count_committed_rounds(/*narrow_state_count=*/64), 390);
}

TEST(EngineProperty, MinimizesDeepAutomataWithForcedJumps) {
  std::array<std::uint64_t, 2> jump_counts{};
  const auto count_jumps = [&](const Automaton& input, RandomEngine& random) {
    for (const RoundRule& jump : check_automaton(input, JumpMode::kForced, random).quotient.rules) {
      ++jump_counts.at(static_cast<std::size_t>(jump.rule));
    }
  };
  for_each_seed(kCaseCount, [&](RandomEngine& random) {
    count_jumps(random() % 8 == 0 ? make_shallow_automaton(random, 100) : make_deep_automaton(random, 50),
                random);
  });
  // The automata above mostly take path hash jumps. These take more distance jumps.
  for_each_seed(kCaseCount / 5, [&](RandomEngine& random) {
    count_jumps(make_chain_of_hot_states(random, 50 + random() % 50), random);
  });
  EXPECT_GT(std::ranges::min(jump_counts), kCaseCount / 2);
}

TEST(EngineProperty, ResumesAfterCrashesWithTheSameNumbering) {
  std::set<Phase> resumed_phases;
  for_each_seed(kCaseCount / 2, [&](RandomEngine& random) {
    const Automaton input =
        random() % 4 == 0 ? make_shallow_automaton(random, 150) : make_deep_automaton(random, 50);
    const RefineOptions options{.jump_mode = random() % 3 == 0 ? JumpMode::kOff : JumpMode::kForced};
    SimulatedJob undisturbed(input, 2, random());
    undisturbed.run_epoch(options);

    SimulatedJob job(input, choose_rank_count(random), random());
    for (std::uint64_t limit = undisturbed.get_operation_count() / 2;
         !job.run_epoch(choose_limits(random, options), 1 + random() % limit); limit += limit / 8) {
      resumed_phases.insert(job.get_checkpoint().progress.phase);
      job.change_membership();
    }
    expect_minimal_output(job, minimize_with_moore(input));
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest,
              undisturbed.get_checkpoint().progress.numbering_digest);
    EXPECT_EQ(job.get_checkpoint().digest, undisturbed.get_checkpoint().digest);
  });
  EXPECT_THAT(resumed_phases,
              testing::IsSupersetOf({Phase::kLoad, Phase::kRounds, Phase::kOutput, Phase::kVerification}));
}

// Few of the automata above have a search that is long enough for a checkpoint.
TEST(EngineProperty, ResumesTheReachabilitySearch) {
  constexpr std::uint64_t kSearchCount = kCaseCount / 20;
  std::uint64_t resumed_search_count = 0;
  for_each_seed(kSearchCount, [&](RandomEngine& random) {
    const Automaton input = make_scrambled_cycles(random, 400);
    for (const std::uint64_t first_limit : {100, 40, 20}) {
      SimulatedJob job(input, 4 + random() % 4, random());
      for (std::uint64_t limit = first_limit; !job.run_epoch({}, limit); limit += limit / 8) {
        resumed_search_count += job.get_checkpoint().progress.phase == Phase::kReachability &&
                                !job.get_checkpoint().quotient.search_depths.empty();
        job.change_membership();
      }
      expect_minimal_output(job, minimize_with_moore(input));
    }
  });
  EXPECT_GE(resumed_search_count, kSearchCount / 2);
}

TEST(EngineProperty, ResumesAutomaticJumpsWithTheSameNumbering) {
  std::uint64_t resumed_before_jump_count = 0;
  std::uint64_t resumed_after_jump_count = 0;
  for_each_seed(kCaseCount / 40, [&](RandomEngine& random) {
    const Automaton input = make_deep_automaton(random, 4000);
    SimulatedJob without_jumps(input, 1, random());
    without_jumps.run_epoch({.jump_mode = JumpMode::kOff});
    SimulatedJob undisturbed(input, 1, random());
    undisturbed.run_epoch({.jump_mode = JumpMode::kAutomatic});
    const Checkpoint& expected = undisturbed.get_checkpoint();

    SimulatedJob job(input, choose_rank_count(random), random());
    for (std::uint64_t limit = 100;
         !job.run_epoch({.jump_mode = JumpMode::kAutomatic}, limit + random() % limit); limit += limit / 4) {
      const Checkpoint& checkpoint = job.get_checkpoint();
      if (checkpoint.progress.phase == Phase::kRounds) {
        resumed_before_jump_count += checkpoint.quotient.rules.size() < expected.quotient.rules.size();
        resumed_after_jump_count += !checkpoint.quotient.rules.empty();
      }
      job.change_membership();
    }
    EXPECT_EQ(job.get_checkpoint().digest, without_jumps.get_checkpoint().digest);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  });
  EXPECT_GT(resumed_before_jump_count, 0);
  EXPECT_GE(resumed_after_jump_count, kCaseCount / 1000);  // Most jumps leave too few rounds for a crash.
}

}  // namespace
}  // namespace dfamin
