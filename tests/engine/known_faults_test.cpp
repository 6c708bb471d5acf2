// Inputs that model faults reported in other minimizers.
#include <gtest/gtest.h>

#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

void expect_output(const Automaton& input, const Automaton& expected) {
  for (const Rank rank_count : {1, 3, 7}) {
    SimulatedJob job(input, rank_count, rank_count);
    job.run_epoch({});
    EXPECT_TRUE(job.load_output() == expected) << rank_count << " ranks";
  }
}

void expect_output(std::string_view input, std::string_view expected) {
  expect_output(parse_automaton(input), parse_automaton(expected));
}

void expect_unchanged(std::string_view input) { expect_output(input, input); }

Automaton make_chain(StateId state_count, std::uint32_t symbol_count) {
  Automaton chain{{state_count, symbol_count, 0}, {symbol_count, Buffer<Label>(state_count, 0)}};
  chain.rows.labels.back() = 1;
  for (StateId state = 0; state < state_count; ++state) {
    chain.rows.targets.append(Buffer<StateId>(symbol_count, std::min(state + 1, state_count - 1)));
  }
  return chain;
}

TEST(KnownFaults, KeepsDifferentLabelsApart) { expect_unchanged("0: 1 2 / 1: 3 3 / 2: 3 3 / 0: 3 3"); }

TEST(KnownFaults, SplitsOnTransitionsIntoTheSink) {
  expect_unchanged("0: 1 2 / 0: 3 1 / 0: 3 4 / 1: 4 4 / 0: 4 4");
}

TEST(KnownFaults, KeepsAFiniteLanguageFinite) { expect_unchanged("0: 1 / 1: 2 / 1: 3 / 0: 3"); }

TEST(KnownFaults, MergesDeadStatesWithTheSink) {
  expect_output("1: 1 3 / 0: 2 3 / 0: 3 1 / 0: 3 3", "1: 1 1 / 0: 1 1");
}

TEST(KnownFaults, HandlesASingleLabel) {
  expect_output("1: 1 / 1: 1", "1: 0");
  expect_output("0: 1 / 0: 1", "0: 0");
}

TEST(KnownFaults, MergesRowsWithDifferentTargetCounts) {
  expect_output("0: 1 2 / 0: 3 3 / 0: 3 4 / 1: 3 3 / 1: 4 4", "0: 1 1 / 0: 2 2 / 1: 2 2");
}

TEST(KnownFaults, MergesSelfLoops) {
  expect_output("0: 1 2 / 0: 1 3 / 0: 2 3 / 1: 3 3", "0: 1 1 / 0: 1 2 / 1: 2 2");
}

TEST(KnownFaults, DistinguishesPermutedTargets) {
  expect_unchanged("0: 1 2 / 0: 3 4 / 0: 4 3 / 1: 3 3 / 2: 4 4");
}

TEST(KnownFaults, JumpsOverALongChain) {
  const Automaton chain = make_chain(100'000, 1);
  SimulatedJob job(chain, 3, 1);
  job.run_epoch({});
  EXPECT_TRUE(job.load_output() == chain);
  EXPECT_LT(job.get_checkpoint().progress.round, 40);
}

TEST(KnownFaults, HandlesTheLargestAlphabet) {
  const Automaton chain = make_chain(300, kMaxSymbolCount);
  expect_output(chain, chain);
}

}  // namespace
}  // namespace dfamin
