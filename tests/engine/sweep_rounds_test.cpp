// Differential tests of sweep rounds, with limits so low that small automata reach every path.
#include <gmock/gmock.h>

#include <set>

#include "generate/generator.h"
#include "tests/engine/differential.h"

namespace dfamin {
namespace {

/// Options that decide the numbering. In a third of the cases, index rounds take over early.
RefineOptions choose_sweep_options(RandomEngine& random, JumpMode jump_mode) {
  RefineOptions options{.jump_mode = jump_mode, .min_swept_state_count = 0};
  if (random() % 3 == 0) options.max_sweep_round_count = 1 + random() % 8;
  if (random() % 2 == 0) {
    options.regions.max_predecessor_count = 1 + random() % 4;
    options.regions.max_cold_target_count = 1 + random() % 4;
    options.regions.region_edge_count = 1U << random() % 6;
    options.regions.max_region_edge_count = options.regions.region_edge_count << random() % 4;
  }
  return options;
}

Automaton make_generated_automaton(RandomEngine& random, std::uint32_t max_state_count) {
  const std::vector<std::string> families = list_families();
  return make_generator({.family = families[random() % families.size()],
                         .state_count = static_cast<std::uint32_t>(200 + random() % max_state_count),
                         .symbol_count = static_cast<std::uint32_t>(4 + random() % 8),
                         .seed = random(),
                         .reduction = 1 + static_cast<double>(random() % 4) / 2,
                         .depth = static_cast<std::uint32_t>(2 + random() % 100)})
      ->generate_automaton();
}

Automaton make_any_automaton(RandomEngine& random) {
  const std::uint64_t choice = random() % 8;
  Automaton input = choice == 0   ? make_generated_automaton(random, 600)
                    : choice == 1 ? make_chain_of_hot_states(random, 50 + random() % 50)
                    : choice <= 3 ? make_shallow_automaton(random, 150)
                                  : make_deep_automaton(random, 50);
  if (random() % 8 == 0) append_unreachable_states(random, input.shape.state_count, input);
  return input;
}

std::size_t count_sweep_rules(const Checkpoint& checkpoint, JumpRule rule) {
  return std::ranges::count_if(checkpoint.quotient.rules, [&](const RoundRule& entry) {
    return entry.rule == rule && entry.round < checkpoint.sweep_schedule.first_index_round;
  });
}

bool has_index_rounds(const Checkpoint& checkpoint) {
  const std::uint32_t first_round = checkpoint.sweep_schedule.first_index_round;
  return first_round != 0 && checkpoint.progress.round > first_round;
}

// check_automaton also compares the number of rounds with Moore's.
TEST(SweepRounds, EqualMooreRoundsWithoutJumps) {
  std::uint64_t swept_count = 0;
  std::uint64_t switched_count = 0;
  for_each_seed(kCaseCount / 2, [&](RandomEngine& random) {
    const Automaton input = make_any_automaton(random);
    const Checkpoint result = check_automaton(input, choose_sweep_options(random, JumpMode::kOff), random);
    EXPECT_TRUE(result.quotient.rules.empty());
    swept_count += result.sweep_schedule.first_index_round != 0;
    switched_count += has_index_rounds(result);
  });
  EXPECT_GT(swept_count, kCaseCount / 4);
  EXPECT_GT(switched_count, kCaseCount / 20);
}

TEST(SweepRounds, NeverTakeMoreRoundsThanMoore) {
  std::uint64_t shortened_count = 0;
  std::uint64_t closure_count = 0;
  std::uint64_t path_hash_count = 0;
  for_each_seed(kCaseCount / 2, [&](RandomEngine& random) {
    const Automaton input = make_any_automaton(random);
    const JumpMode jump_mode = random() % 4 == 0 ? JumpMode::kForced : JumpMode::kAutomatic;
    const Checkpoint result = check_automaton(input, choose_sweep_options(random, jump_mode), random);
    const std::uint32_t moore_round_count = minimize_with_moore(input).round_count;
    EXPECT_LE(result.progress.round, moore_round_count + 2);
    shortened_count += result.progress.round < moore_round_count / 2;
    closure_count += count_sweep_rules(result, JumpRule::kDistance);
    path_hash_count += count_sweep_rules(result, JumpRule::kPathHash);
  });
  EXPECT_GT(path_hash_count, kCaseCount / 10);
  EXPECT_GT(shortened_count, kCaseCount / 20);
  EXPECT_GT(closure_count, kCaseCount / 2);
}

// A hot and a cold chain spell one word, with a label for each position. Only the hot one leads to a last
// label, so the rounds touch only its states, and the cold ones retain their numbers.
TEST(SweepRounds, ContinueOnTheColdSideOfASplit) {
  constexpr StateId kLength = 50;
  constexpr std::uint32_t kWordSymbolCount = 10;
  RandomEngine random(1);
  Automaton input{.shape = {2 * kLength + 3, kWordSymbolCount + 1, 0}};
  input.rows.resize_rows(input.shape.state_count, input.shape.symbol_count);
  std::ranges::fill(input.rows.targets, 0);
  for (StateId state = 0; state < input.shape.state_count; ++state)
    input.rows.labels[state] = (state + 1) / 2;
  input.rows.get_row(0)[0] = 1;
  input.rows.get_row(0)[1] = 2;
  const StateId tail = 2 * kLength + 1;  // Two states that their loops make hot.
  input.rows.labels[tail] = 0;
  input.rows.get_row(tail)[0] = tail;
  input.rows.get_row(tail)[1] = input.rows.get_row(tail + 1)[1] = tail + 1;
  for (StateId hot_state = 1; hot_state < 2 * kLength; hot_state += 2) {
    const std::size_t symbol = random() % kWordSymbolCount;
    for (const StateId state : {hot_state, hot_state + 1}) {
      if (state != 2 * kLength) input.rows.get_row(state)[symbol] = state + 2;
      if (hot_state > 1) input.rows.get_row(state)[kWordSymbolCount] = hot_state - 2;
    }
  }
  const RefineOptions options{.min_swept_state_count = 0, .regions = {.max_predecessor_count = 1}};
  const Checkpoint result = check_automaton(input, options, random);
  EXPECT_GE(minimize_with_moore(input).round_count, kLength);
  EXPECT_THAT(result.progress.round, testing::AllOf(testing::Gt(7U), testing::Lt(16U)));
}

// An epoch that finds the reachable states passes its forest to the regions. A later one builds its own.
TEST(SweepRounds, NumberEquallyWithAndWithoutASpanningForest) {
  std::uint64_t searched_count = 0;
  for_each_seed(kCaseCount / 10, [&](RandomEngine& random) {
    Automaton input = make_generator({.family = random() % 2 == 0 ? "ids" : "mixed",
                                      .state_count = static_cast<std::uint32_t>(400 + random() % 2000),
                                      .symbol_count = 6,
                                      .seed = random(),
                                      .depth = static_cast<std::uint32_t>(2 + random() % 100),
                                      .numbering = StateNumbering::kHashed})
                          ->generate_automaton();
    append_unreachable_states(random, random() % 2 * 50, input);
    const RefineOptions options = choose_sweep_options(random, JumpMode::kAutomatic);
    SimulatedJob expected(input, 1, random());
    ASSERT_TRUE(expected.run_epoch(options));
    searched_count += !expected.get_checkpoint().quotient.search_depths.empty();

    SimulatedJob job(input, choose_rank_count(random), random(),
                     random() % 2 == 0 ? IdWidth::k32 : IdWidth::k64);
    for (std::uint64_t limit = 10 + random() % 30; !job.run_epoch(options, limit); limit += limit / 2)
      job.change_membership();
    expect_minimal_output(job, minimize_with_moore(input));
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest,
              expected.get_checkpoint().progress.numbering_digest);
  });
  EXPECT_GT(searched_count, kCaseCount / 20);
}

TEST(SweepRounds, MinimizeAutomataWithLargeChunks) {
  for_each_seed(kCaseCount / 200, [](RandomEngine& random) {
    const Automaton input = make_generated_automaton(random, 20000);
    check_automaton(input, choose_sweep_options(random, JumpMode::kAutomatic), random);
  });
}

TEST(SweepRounds, NumberEquallyInBothWidthsAndAfterCrashes) {
  std::uint64_t resumed_sweep_count = 0;
  std::uint64_t resumed_index_count = 0;
  std::uint64_t stored_regions_count = 0;
  for_each_seed(kCaseCount / 4, [&](RandomEngine& random) {
    const Automaton input = make_any_automaton(random);
    const RefineOptions options =
        choose_sweep_options(random, random() % 4 == 0 ? JumpMode::kForced : JumpMode::kAutomatic);
    SimulatedJob undisturbed(input, 2, random());
    undisturbed.run_epoch(options);
    const Checkpoint& expected = undisturbed.get_checkpoint();

    SimulatedJob job(input, choose_rank_count(random), random(),
                     random() % 2 == 0 ? IdWidth::k32 : IdWidth::k64);
    for (std::uint64_t limit = undisturbed.get_operation_count() / 2;
         !job.run_epoch(choose_limits(random, options), limit / 2 + random() % limit); limit += limit / 8) {
      const Checkpoint& checkpoint = job.get_checkpoint();
      if (checkpoint.progress.phase == Phase::kRounds) {
        resumed_sweep_count += checkpoint.progress.round < checkpoint.sweep_schedule.first_index_round;
        stored_regions_count += !checkpoint.regions.states.empty();
        resumed_index_count += has_index_rounds(checkpoint);
      }
      job.change_membership();
    }
    expect_minimal_output(job, minimize_with_moore(input));
    EXPECT_EQ(job.get_checkpoint().block_counts, expected.block_counts);
    EXPECT_EQ(job.get_checkpoint().quotient.rules, expected.quotient.rules);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  });
  EXPECT_GT(resumed_sweep_count, kCaseCount / 20);
  EXPECT_GT(stored_regions_count, kCaseCount / 40);
  EXPECT_GT(resumed_index_count, kCaseCount / 200);
}

TEST(SweepRounds, NumberEquallyAfterCrashesFromTheFirstOperationsOn) {
  std::set<std::uint32_t> resumed_rounds;
  for_each_seed(kCaseCount / 8, [&](RandomEngine& random) {
    const Automaton input = make_any_automaton(random);
    const RefineOptions options =
        choose_sweep_options(random, random() % 2 == 0 ? JumpMode::kOff : JumpMode::kAutomatic);
    SimulatedJob undisturbed(input, 1, random());
    undisturbed.run_epoch(options);
    const Checkpoint& expected = undisturbed.get_checkpoint();

    SimulatedJob job(input, choose_rank_count(random), random());
    for (std::uint64_t limit = 8; !job.run_epoch(choose_limits(random, options), limit);
         limit += 1 + limit / 4) {
      const auto& progress = job.get_checkpoint().progress;
      if (progress.phase == Phase::kRounds && progress.round < expected.sweep_schedule.first_index_round)
        resumed_rounds.insert(progress.round);
      job.change_membership();
    }
    expect_minimal_output(job, minimize_with_moore(input));
    EXPECT_EQ(job.get_checkpoint().block_counts, expected.block_counts);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  });
  // A round has so few operations that the limits may miss any particular one.
  EXPECT_GE(resumed_rounds.size(), 5);
}

TEST(SweepRounds, NumberEquallyAfterACrashInEachOfTheFirstRounds) {
  constexpr std::uint32_t kLastCrashRound = 5;
  std::set<std::uint32_t> resumed_rounds;
  for_each_seed(kCaseCount / 8, [&](RandomEngine& random) {
    const Automaton input = make_any_automaton(random);
    const RefineOptions options =
        choose_sweep_options(random, random() % 2 == 0 ? JumpMode::kOff : JumpMode::kAutomatic);
    SimulatedJob undisturbed(input, 1, random());
    undisturbed.run_epoch(options);
    const Checkpoint& expected = undisturbed.get_checkpoint();
    const std::uint32_t sweep_count =
        std::min(expected.progress.round, expected.sweep_schedule.first_index_round);

    SimulatedJob job(input, choose_rank_count(random), random());
    job.expire_timer_at_each_poll();
    for (std::uint32_t round = 1; round <= kLastCrashRound && round < sweep_count; ++round) {
      job.schedule_commit_crashes(round);
      ASSERT_FALSE(job.run_epoch(choose_limits(random, options), /*operation_limit=*/UINT64_MAX));
      ASSERT_EQ(job.get_checkpoint().progress.round, round);
      resumed_rounds.insert(round);
      job.change_membership();
    }
    job.schedule_commit_crashes(UINT32_MAX);
    ASSERT_TRUE(job.run_epoch(choose_limits(random, options), /*operation_limit=*/UINT64_MAX));
    expect_minimal_output(job, minimize_with_moore(input));
    EXPECT_EQ(job.get_checkpoint().block_counts, expected.block_counts);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  });
  EXPECT_THAT(resumed_rounds, testing::ElementsAre(1U, 2U, 3U, 4U, 5U));
}

TEST(SweepRounds, NeverResumeAfterARoundWithTooManyNewBlocks) {
  std::uint64_t resumed_count = 0;   // In a sweep round, with such a round among the committed ones.
  std::uint64_t stable_count = 0;    // The last round of all is such a sweep round.
  std::uint64_t switched_count = 0;  // Index rounds follow such a round.
  for_each_seed(kCaseCount / 16, [&](RandomEngine& random) {
    const Automaton input = make_any_automaton(random);
    RefineOptions options = choose_sweep_options(random, JumpMode::kAutomatic);
    SimulatedJob undisturbed(input, 1, random());
    undisturbed.run_epoch(options);
    const Checkpoint& expected = undisturbed.get_checkpoint();
    const std::uint32_t sweep_count =
        std::min(expected.progress.round, expected.sweep_schedule.first_index_round);
    if (sweep_count == 0) return;
    const auto count_new_blocks = [&](std::uint32_t round) {
      return expected.block_counts[round] - expected.get_first_block(round);
    };
    options.max_resumable_block_count = random() % (1 + count_new_blocks(random() % sweep_count));
    const auto exceeds_limit = [&](std::uint32_t round) {
      return count_new_blocks(round) > options.max_resumable_block_count;
    };
    if (exceeds_limit(sweep_count - 1)) ++(has_index_rounds(expected) ? switched_count : stable_count);

    SimulatedJob job(input, choose_rank_count(random), random(), IdWidth::k64);
    for (std::uint64_t limit = 8; !job.run_epoch(choose_limits(random, options), limit);
         limit += 1 + limit / 4) {
      if (const std::uint32_t round = job.get_checkpoint().progress.round; round > 0 && round < sweep_count) {
        EXPECT_FALSE(exceeds_limit(round - 1));
        for (std::uint32_t earlier = 0; earlier < round; ++earlier) resumed_count += exceeds_limit(earlier);
      }
      job.change_membership();
    }
    expect_minimal_output(job, minimize_with_moore(input));
    EXPECT_EQ(job.get_checkpoint().block_counts, expected.block_counts);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  });
  EXPECT_GE(resumed_count, kCaseCount / 1000);
  EXPECT_GE(stable_count, kCaseCount / 1000);
  EXPECT_GE(switched_count, kCaseCount / 1000);
}

TEST(SweepRounds, ResumeAfterDamageToScratchFiles) {
  std::uint32_t error_count = 0;
  for_each_seed(kCaseCount / 20, [&](RandomEngine& random) {
    const Automaton input = make_generated_automaton(random, 3000);
    const RefineOptions options = choose_sweep_options(random, JumpMode::kAutomatic);
    SimulatedJob undisturbed(input, 1, random());
    undisturbed.run_epoch(options);
    SimulatedJob job(input, choose_rank_count(random), random());
    job.schedule_scratch_damage(static_cast<std::int64_t>(random() % 40));
    while (!job.run_epoch(options)) ASSERT_EQ(job.get_scratch_error_count(), 1);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest,
              undisturbed.get_checkpoint().progress.numbering_digest);
    EXPECT_EQ(job.get_checkpoint().digest, undisturbed.get_checkpoint().digest);
    error_count += job.get_scratch_error_count();
  });
  EXPECT_GT(error_count, 0);
}

TEST(SweepRounds, EndEarlyIfPathHashesGainLittle) {
  RandomEngine random(1);
  const Automaton input =
      make_generator({.family = "layered", .state_count = 30000, .symbol_count = 4, .depth = 1000})
          ->generate_automaton();
  const RefineOptions options{.min_swept_state_count = 0};
  SimulatedJob undisturbed(input, 1, random());
  undisturbed.run_epoch(options);
  const Checkpoint& expected = undisturbed.get_checkpoint();
  EXPECT_TRUE(has_index_rounds(expected));
  EXPECT_LT(expected.sweep_schedule.first_index_round, options.max_sweep_round_count / 2);

  SimulatedJob job(input, 3, random());
  for (std::uint64_t limit = 100; !job.run_epoch(options, limit); limit += limit / 2) job.change_membership();
  expect_minimal_output(job, minimize_with_moore(input));
  EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
}

TEST(SweepRounds, NeedMoreStatesIfTargetsAreScattered) {
  constexpr std::uint32_t kStateCount = 30000;
  RandomEngine random(1);
  const auto has_sweep_rounds = [&](const char* family, std::uint64_t min_swept_state_count) {
    const Automaton input =
        make_generator({.family = family, .state_count = kStateCount, .symbol_count = 4, .depth = 50})
            ->generate_automaton();
    return check_automaton(input, {.min_swept_state_count = min_swept_state_count}, random)
               .sweep_schedule.first_index_round != 0;
  };
  EXPECT_TRUE(has_sweep_rounds("mixed", kStateCount));
  EXPECT_FALSE(has_sweep_rounds("random", kStateCount / kScatteredSweepFactor + 1));
  EXPECT_TRUE(has_sweep_rounds("random", kStateCount / kScatteredSweepFactor));
}

TEST(SweepRounds, AreOmittedInLaterAttempts) {
  RandomEngine random(1);
  const Automaton input = make_generator({.family = "ids", .state_count = 3000})->generate_automaton();
  for (const std::uint32_t seed : {kFirstSeed, kFirstSeed + 1}) {
    const Checkpoint result = check_automaton(input, {.seed = seed, .min_swept_state_count = 0}, random);
    EXPECT_EQ(count_sweep_rules(result, JumpRule::kDistance) != 0, seed == kFirstSeed);
  }
}

}  // namespace
}  // namespace dfamin
