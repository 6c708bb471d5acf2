// What jumps achieve on inputs that need thousands of plain rounds. property_test.cpp has the differential
// tests.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "generate/generator.h"
#include "refine/jumps/distance_equation.h"
#include "refine/jumps/jump_schedule.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

constexpr Rank kRankCount = 6;
constexpr StateId kDepth = 4000;
constexpr std::uint32_t kMaxRoundCount = 100;
/// Plain rounds, or a solver that takes one exchange a level, need at least kDepth operations.
constexpr std::uint64_t kMaxOperationCount = 3000;
/// Scales the schedule down to small inputs.
constexpr RefineOptions kEagerOptions{.rounds_per_jump = 64};
/// With those options, all kinds of jump are overdue from this round on.
constexpr std::uint32_t kFirstOverdueRound = 4 * kEagerOptions.rounds_per_jump;

Automaton shuffle_states(const Automaton& input, RandomEngine& random) {
  std::vector<StateId> numbers(input.shape.state_count);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::shuffle(numbers.begin(), numbers.end(), random);
  Automaton result = input;
  result.shape.start_state = numbers[input.shape.start_state];
  for (StateId state = 0; state < numbers.size(); ++state) {
    result.rows.labels[numbers[state]] = input.rows.labels[state];
    std::ranges::transform(input.rows.get_row(state), result.rows.get_row(numbers[state]).begin(),
                           [&](StateId target) { return numbers[target]; });
  }
  return result;
}

/// Returns the checkpoint of a job, which must equal that of a job on one rank.
Checkpoint check_short_job(const Automaton& input, StateId minimal_state_count,
                           std::uint32_t max_round_count = kMaxRoundCount) {
  SimulatedJob single(input, 1, 1);
  single.run_epoch(kEagerOptions);
  SimulatedJob job(input, kRankCount, 2);
  job.run_epoch(kEagerOptions);
  const Checkpoint& result = job.get_checkpoint();
  EXPECT_EQ(result.progress.block_count, minimal_state_count);
  EXPECT_EQ(result.progress.numbering_digest, single.get_checkpoint().progress.numbering_digest);
  EXPECT_LE(result.progress.round, max_round_count);
  EXPECT_LE(job.get_operation_count(), kMaxOperationCount);
  return result;
}

Checkpoint check_family(const GeneratorOptions& options, std::uint32_t max_round_count = kMaxRoundCount) {
  const std::unique_ptr<Generator> generator = make_generator(options);
  return check_short_job(generator->generate_automaton(), generator->get_minimal_state_count(),
                         max_round_count);
}

TEST(Jumps, ShortenRuleSetsInEveryNumbering) {
  for (const auto& [name, numbering] : get_state_numberings()) {
    SCOPED_TRACE(name);
    check_family({.family = "ids", .state_count = 20'000, .symbol_count = 16, .numbering = numbering});
    check_family({.family = "mixed",
                  .state_count = 40'000,
                  .symbol_count = 8,
                  .depth = kDepth,
                  .numbering = numbering});
  }
}

TEST(Jumps, ResolveTheFibonacciCycleAtOnce) {
  const Checkpoint result =
      check_family({.family = "fibonacci", .state_count = 28'657, .symbol_count = 1, .reduction = 1});
  EXPECT_EQ(result.quotient.rules.size(), 1);
}

TEST(Jumps, ResolveChainsWithRandomBackEdges) {
  constexpr StateId kChainCount = 5;
  RandomEngine random(1);
  Automaton chains = allocate_rows(kChainCount * kDepth, 6);
  for (StateId state = 0; state < chains.shape.state_count; ++state) {
    const StateId level = state % kDepth;
    const std::span<StateId> row = chains.rows.get_row(state);
    for (StateId& target : row)
      target = level == 0 ? (state + kDepth) % chains.shape.state_count : state - random() % (level + 1) % 50;
    if (level + 1 == kDepth) {
      chains.rows.labels[state] = state;
    } else {
      row[random() % row.size()] = state + 1;
    }
  }
  check_short_job(shuffle_states(chains, random), chains.shape.state_count);
}

/// Appends a root that starts one chain per symbol, of `min_length` states and more. All other transitions
/// lead back to that root, and so to the end of the shortest chain, which hides each state's own distance.
void append_chains(StateId min_length, Automaton& automaton) {
  const std::uint32_t symbol_count = automaton.shape.symbol_count;
  const StateId root = automaton.shape.state_count;
  const auto append_state = [&] {
    automaton.rows.labels.push_back(0);
    automaton.rows.targets.append(Buffer<StateId>(symbol_count, root));
    return automaton.shape.state_count++;
  };
  append_state();
  for (std::uint32_t chain = 0; chain < symbol_count; ++chain) {
    for (StateId state = root, length = 0; length < min_length + 4 * chain; ++length) {
      const StateId next_state = append_state();
      automaton.rows.get_row(state)[chain] = next_state;
      state = next_state;
    }
    automaton.rows.labels.back() = 1 + chain;
  }
}

TEST(Jumps, ResolveChainsOfManyLengthsTogether) {
  Automaton chains = allocate_rows(0, 30);
  append_chains(200, chains);
  EXPECT_EQ(check_short_job(chains, chains.shape.state_count).quotient.rules.size(), 1);
}

/// Only state 0 has a label.
Automaton build_automaton(StateId state_count, std::uint32_t symbol_count,
                          const std::function<StateId(StateId state, std::uint32_t symbol)>& get_target) {
  Automaton automaton = allocate_rows(state_count, symbol_count);
  automaton.rows.labels[0] = 1;
  for (StateId state = 0; state < state_count; ++state) {
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol)
      automaton.rows.get_row(state)[symbol] = get_target(state, symbol) % state_count;
  }
  return automaton;
}

/// A cyclic counter. Its last symbol doubles it, and so soon leaves only the pairs {i, i + state_count / 2}.
/// In each pair, a random one of the `step_symbol_count` others adds 1, and the rest loop.
Automaton make_doubled_counter(std::uint32_t step_symbol_count) {
  constexpr StateId kPairCount = 2 * kDepth + 1;
  return build_automaton(2 * kPairCount, step_symbol_count + 1, [&](StateId state, std::uint32_t symbol) {
    if (symbol == step_symbol_count) return 2 * state;
    return mix_bits(state % kPairCount) % step_symbol_count == symbol ? state + 1 : state;
  });
}

TEST(Jumps, FollowTheSymbolThatKeepsASmallBlockApart) {
  RandomEngine random(1);
  for (const std::uint32_t step_symbol_count : {1, 3, 70}) {
    SCOPED_TRACE(step_symbol_count);
    const Automaton counter = make_doubled_counter(step_symbol_count);
    check_short_job(counter, counter.shape.state_count);
    check_short_job(shuffle_states(counter, random), counter.shape.state_count);
  }
}

// Symbol 0 swaps the members of each pair, and symbol 1 merges them.
TEST(Jumps, IgnoreASymbolThatStaysInItsBlock) {
  const Automaton counter = build_automaton(2 * kDepth, 3, [](StateId state, std::uint32_t symbol) {
    return std::array<StateId, 3>{state + kDepth, narrow_cast(mix_bits(state % kDepth) % kDepth),
                                  state + 1}[symbol];
  });
  check_short_job(counter, counter.shape.state_count);
}

// Each block could follow either direction, and all must take the same.
TEST(Jumps, BreakTiesBetweenSymbolsAlikeInAllBlocks) {
  constexpr StateId kStateCount = 4 * kDepth + 2;
  check_short_job(build_automaton(kStateCount, 3,
                                  [](StateId state, std::uint32_t symbol) {
                                    return std::array{2 * state, state + 1, state + kStateCount - 1}[symbol];
                                  }),
                  kStateCount);
}

TEST(Jumps, SelectTheSameSymbolsAfterACrash) {
  const Automaton input = make_doubled_counter(3);
  SimulatedJob undisturbed(input, 1, 1);
  undisturbed.run_epoch(kEagerOptions);
  const Checkpoint& expected = undisturbed.get_checkpoint();
  SimulatedJob job(input, kRankCount, 2);
  job.schedule_commit_crashes(expected.quotient.rules.at(0).round);
  RefineOptions options = kEagerOptions;
  options.batch_record_count = 1024;
  std::uint64_t resumed_count = 0;
  while (!job.run_epoch(options, /*operation_limit=*/UINT64_MAX)) {
    resumed_count += job.get_checkpoint().jump_progress.link_kind == LinkKind::kPathHashes;
    job.change_membership();
  }
  EXPECT_GT(resumed_count, 0);
  EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
}

// The layers fail both probes. Distances make a block of each, in which one symbol merges no states.
TEST(Jumps, RunOnLayersWithRandomEdgesOnlyOnceTheyAreOverdue) {
  const Checkpoint result =
      check_family({.family = "layered", .state_count = 20 * kDepth, .symbol_count = 16, .depth = kDepth},
                   kFirstOverdueRound + kMaxRoundCount);
  EXPECT_EQ(result.quotient.rules.at(0).round, kFirstOverdueRound);
}

TEST(Jumps, AreNotOverdueShortlyBeforeTheEnd) {
  const Checkpoint result =
      check_family({.family = "layered", .state_count = 8000, .symbol_count = 16, .depth = 400}, 401);
  EXPECT_GT(result.progress.round, kFirstOverdueRound);
  EXPECT_TRUE(result.quotient.rules.empty());
}

// Round 0 gives nine states in ten their own block. The others form a cycle, whose periodic labels stop a
// closure.
TEST(Jumps, ForecastTheRoundsAfterTheSweepsFromTheirLateRate) {
  constexpr StateId kCycleLength = 10'000;
  Automaton input = build_automaton(10 * kCycleLength, 2, [](StateId state, std::uint32_t symbol) {
    return state >= kCycleLength ? state + 1
           : symbol == 0         ? (state + 1) % kCycleLength
           : state == 0          ? kCycleLength
                                 : state;
  });
  std::iota(&input.rows.labels[kCycleLength], input.rows.labels.end(), 3);
  for (StateId state = 1; state < kCycleLength; state += 2) input.rows.labels[state] = 2;
  SimulatedJob job(input, 2, 1);
  job.run_epoch({.min_swept_state_count = 0, .max_sweep_round_count = 2});
  const Checkpoint& result = job.get_checkpoint();
  ASSERT_EQ(result.sweep_schedule.first_index_round, 2);
  ASSERT_FALSE(get_jumps(result).empty());
  EXPECT_LE(result.progress.round, 2 * kMaxRoundCount);
}

TEST(Jumps, AreNotDueForAFewHundredRounds) {
  for (const double reduction : {1.03, 5.0}) {
    SimulatedJob job(
        make_generator({.family = "ids", .state_count = 100'000, .symbol_count = 16, .reduction = reduction})
            ->generate_automaton(),
        1, 1);
    job.run_epoch({});
    EXPECT_GT(job.get_checkpoint().progress.round, kMaxRoundCount);
    EXPECT_TRUE(job.get_checkpoint().quotient.rules.empty()) << "reduction " << reduction;
  }
}

/// Layers of two states pass the probes, but defeat all kinds.
Checkpoint minimize_narrow_layers(StateId depth) {
  SimulatedJob job(
      make_generator(
          {.family = "layered", .state_count = 2 * depth, .symbol_count = 2, .reduction = 1, .depth = depth})
          ->generate_automaton(),
      1, 1);
  job.run_epoch(kEagerOptions);
  return job.get_checkpoint();
}

TEST(Jumps, WaitTwiceAsLongAfterEachFailure) {
  const Checkpoint result = minimize_narrow_layers(kDepth);
  ASSERT_GE(result.quotient.rules.size(), 3);
  EXPECT_LE(result.quotient.rules.size(),
            2 + std::bit_width(result.progress.round / kEagerOptions.rounds_per_jump));
}

TEST(Jumps, RepeatEachKindThatHasFailed) {
  const Checkpoint result = minimize_narrow_layers(3 * kDepth);
  for (const JumpKind kind : {JumpKind::kDistance, JumpKind::kSymbolHash, JumpKind::kBlockHash})
    EXPECT_GE(std::ranges::count(result.quotient.rules, kind, get_kind), 2);
}

// A counter that counts up and down, times a toggle. Only the start has a label.
TEST(Jumps, FollowAFrontThatMovesAwayFromTheStart) {
  Automaton counter = allocate_rows(2 * kDepth, 3);
  for (StateId state = 0; state < 2 * kDepth; ++state) {
    std::ranges::copy(
        std::array{state + 2 < 2 * kDepth ? state + 2 : state, state >= 2 ? state - 2 : state, state ^ 1},
        counter.rows.get_row(state).begin());
  }
  counter.rows.labels[0] = 1;
  RandomEngine random(1);
  check_short_job(counter, counter.shape.state_count);
  check_short_job(shuffle_states(counter, random), counter.shape.state_count);
}

TEST(Jumps, GiveTheDeeperSourceTheGreaterTag) {
  for (const std::uint32_t max_depth : {1024U, 70'000U, kNoState - 2}) {
    for (const std::uint32_t depth : {0U, 1023U, max_depth - 1}) {
      for (const BlockId block : {BlockId(0), BlockId(61'000), BlockId(kNoState - 2)}) {
        EXPECT_GT(make_source_tag(block, depth, 0, max_depth), 0);
        EXPECT_LT(make_source_tag(block, depth, 0, max_depth),
                  make_source_tag(kRootBlock, depth + 1, 0, max_depth));
        EXPECT_LT(make_source_tag(block, depth, 0, max_depth),
                  make_source_tag(block, depth + 1, 0, max_depth));
      }
    }
  }
}

Automaton make_scattered_chains(StateId state_count) {
  return make_generator({.family = "mixed",
                         .state_count = state_count,
                         .symbol_count = 8,
                         .depth = 1000,
                         .numbering = StateNumbering::kHashed})
      ->generate_automaton();
}

TEST(Jumps, ContinueFromSavedDepthsAndValues) {
  const Automaton input = make_scattered_chains(12'000);
  SimulatedJob undisturbed(input, 1, 1);
  undisturbed.run_epoch(kEagerOptions);
  std::uint64_t partial_depth_count = 0;
  std::uint64_t value_count = 0;
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    SimulatedJob job(input, kRankCount, seed);
    // The operation limits alone may all miss the solver.
    if (seed == 4) job.schedule_commit_crashes(undisturbed.get_checkpoint().quotient.rules.at(0).round);
    for (std::uint64_t limit = 40; !job.run_epoch(kEagerOptions, limit); limit += 4) {
      const JumpProgress& progress = job.get_checkpoint().jump_progress;
      partial_depth_count += !progress.depths.empty() && progress.has_exact_depths == 0;
      value_count += !progress.values.empty();
      if (!progress.depths.empty()) job.change_membership();
    }
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest,
              undisturbed.get_checkpoint().progress.numbering_digest);
  }
  EXPECT_GT(partial_depth_count, 0);
  EXPECT_GT(value_count, 0);
}

std::string get_stage_name(const JumpProgress& progress) {
  if (progress.finished_jump.round != 0) return "finished";
  if (!progress.values.empty()) return "values";
  if (!progress.equation.empty()) return "equation";
  if (progress.has_exact_depths != 0) return "exact";
  return progress.depth_schedule.next_tree_step != 0 ? "tree" : "search";
}

TEST(Jumps, CommitEachStageAfterACrash) {
  const Automaton input = make_scattered_chains(12'000);
  SimulatedJob undisturbed(input, 1, 1);
  undisturbed.run_epoch(kEagerOptions);
  const Checkpoint& expected = undisturbed.get_checkpoint();
  std::set<std::string> stages;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SimulatedJob job(input, kRankCount, seed);
    job.schedule_commit_crashes(expected.quotient.rules.at(0).round);
    while (!job.run_epoch(kEagerOptions, /*operation_limit=*/UINT64_MAX)) {
      stages.insert(get_stage_name(job.get_checkpoint().jump_progress));
      job.change_membership();
    }
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  }
  EXPECT_EQ(stages, (std::set<std::string>{"search", "tree", "exact", "equation", "values", "finished"}));
}

// Each epoch ends with its first commit, so the jumps end only if each saved step is a step forward.
TEST(Jumps, ContinueEachPointerJumpingFromSavedLinks) {
  Automaton chains = allocate_rows(0, 30);
  append_chains(200, chains);
  RandomEngine random(1);
  const std::map<LinkKind, Automaton> inputs{
      {LinkKind::kExactDepths, shuffle_states(chains, random)},
      {LinkKind::kPathHashes,
       shuffle_states(
           make_generator({.family = "fibonacci", .state_count = 6765, .symbol_count = 1, .reduction = 1})
               ->generate_automaton(),
           random)}};
  for (const auto& [kind, input] : inputs) {
    SCOPED_TRACE(testing::Message() << "link kind " << static_cast<int>(kind));
    SimulatedJob undisturbed(input, 1, 1);
    undisturbed.run_epoch(kEagerOptions);
    const Checkpoint& expected = undisturbed.get_checkpoint();
    std::uint64_t resumed_count = 0;
    for (std::uint64_t seed = 0; seed < 8; ++seed) {
      SimulatedJob job(input, kRankCount, seed);
      job.schedule_commit_crashes(expected.quotient.rules.at(0).round);
      for (std::uint64_t crash_count = 0; !job.run_epoch(kEagerOptions, /*operation_limit=*/UINT64_MAX);) {
        ASSERT_LT(++crash_count, 1000);
        resumed_count += job.get_checkpoint().jump_progress.link_kind == kind;
        if (seed >= 2) job.change_membership();
      }
      EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
      EXPECT_EQ(job.get_checkpoint().digest, expected.digest);
      EXPECT_TRUE(job.get_checkpoint().jump_progress.links.empty());
    }
    EXPECT_GT(resumed_count, 0);
  }
}

// Each epoch ends with its first commit, after a few steps that each send few offers.
TEST(Jumps, ResumedSolverRepeatsNoExpansion) {
  const Automaton input = make_scattered_chains(6000);
  SimulatedJob undisturbed(input, 1, 1);
  undisturbed.run_epoch(kEagerOptions);
  const Checkpoint& expected = undisturbed.get_checkpoint();
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SimulatedJob job(input, kRankCount, seed);
    job.schedule_commit_crashes(expected.quotient.rules.at(0).round);
    RefineOptions options = kEagerOptions;
    std::uint64_t solver_epoch_count = 0;
    while (!job.run_epoch(options, /*operation_limit=*/UINT64_MAX)) {
      const JumpProgress& progress = job.get_checkpoint().jump_progress;
      options.batch_record_count = progress.equation.empty() ? kEagerOptions.batch_record_count : 64;
      ASSERT_LT(solver_epoch_count += !progress.values.empty(), 200);
      if (seed >= 2) job.change_membership();
    }
    EXPECT_GT(solver_epoch_count, 0);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  }
}

// An expected failure: a step expands a fraction of the states, but its save rewrites the depths of all. So
// an epoch commits nothing unless it lasts for a whole read and a whole write of them.
TEST(Jumps, ResumedSearchSavesOnlyTheChangedDepths) {
  const Automaton input = make_scattered_chains(60'000);
  SimulatedJob undisturbed(input, 1, 1);
  undisturbed.run_epoch(kEagerOptions);
  SimulatedJob job(input, 2, 0);
  job.schedule_commit_crashes(undisturbed.get_checkpoint().quotient.rules.at(0).round);
  const JumpProgress& progress = job.get_checkpoint().jump_progress;
  const auto run_until_step = [&](std::uint64_t step_count) {
    while (progress.depth_schedule.step_count < step_count)
      ASSERT_FALSE(job.run_epoch(kEagerOptions, /*operation_limit=*/UINT64_MAX));
  };
  ASSERT_NO_FATAL_FAILURE(run_until_step(2));
  const Dataset earlier_depths = progress.depths;
  ASSERT_NO_FATAL_FAILURE(run_until_step(progress.depth_schedule.step_count + 1));
  ASSERT_FALSE(earlier_depths.empty());
  ASSERT_EQ(progress.has_exact_depths, 0);
  const auto kept_segment_count = std::ranges::count_if(progress.depths, [&](const DatasetSegment& entry) {
    return std::ranges::count(earlier_depths, entry.segment, &DatasetSegment::segment) != 0;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(kept_segment_count, 0), "kept_segment_count");
}

// A jump is due after 1,024 rounds at the latest, and the checks are a quarter of the rounds apart.
TEST(Jumps, BoundTheRoundsWithDefaultOptions) {
  for (const char* family : {"mixed", "literal", "counter"}) {
    SimulatedJob job(
        make_generator({.family = family, .state_count = 40'000, .symbol_count = 8, .depth = kDepth})
            ->generate_automaton(),
        2, 2);
    job.run_epoch({});
    EXPECT_LE(job.get_checkpoint().progress.round, 1280 + kMaxRoundCount) << family;
  }
}

TEST(Jumps, CrashRepeatsOnlyTheInterruptedJump) {
  constexpr std::uint64_t kLimitSpacing = 9;
  const Automaton input =
      make_generator({.family = "literal", .state_count = 3000, .symbol_count = 4, .depth = 1000})
          ->generate_automaton();
  SimulatedJob undisturbed(input, 1, 1);
  undisturbed.run_epoch(kEagerOptions);
  const Checkpoint& expected = undisturbed.get_checkpoint();
  ASSERT_EQ(expected.quotient.rules.size(), 1);

  std::uint64_t interrupted_count = 0;
  for (std::uint64_t limit = 1;; limit += kLimitSpacing) {
    SimulatedJob job(input, kRankCount, limit);
    if (job.run_epoch(kEagerOptions, limit)) break;
    if (job.get_checkpoint().progress.round != expected.quotient.rules[0].round) continue;
    ++interrupted_count;
    job.change_membership();
    ASSERT_TRUE(job.run_epoch(kEagerOptions));
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest)
        << "limit " << limit;
  }
  // Without the commit before the jump, few crashes would find all its preceding rounds durable.
  EXPECT_GE(interrupted_count, 100 / kLimitSpacing);
}

}  // namespace
}  // namespace dfamin
