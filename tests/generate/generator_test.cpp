#include "generate/generator.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>

#include "generate/permutation.h"
#include "generate/sharded_permutation.h"
#include "tests/support/moore.h"

namespace dfamin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

StateId count_reachable_states(const Automaton& automaton) {
  return std::ranges::count(find_reachable_with_queue(automaton), true);
}

/// Returns the labels and targets of the reachable states, renumbered breadth-first. The results are equal
/// for isomorphic automata.
std::vector<StateId> list_rows_breadth_first(const Automaton& automaton) {
  std::vector<StateId> queue{to_id(automaton.shape.start_state)};
  std::map<StateId, StateId> indexes{{queue[0], 0}};
  std::vector<StateId> table;
  for (std::size_t head = 0; head < queue.size(); ++head) {
    table.push_back(automaton.rows.labels[queue[head]]);
    for (const StateId target : automaton.rows.get_row(queue[head])) {
      if (indexes.emplace(target, queue.size()).second) queue.push_back(target);
      table.push_back(indexes[target]);
    }
  }
  return table;
}

StateId count_states_without_lower_predecessor(const Automaton& automaton) {
  std::vector<bool> has_predecessor(automaton.shape.state_count);
  for (StateId state = 0; state < automaton.shape.state_count; ++state) {
    for (const StateId target : automaton.rows.get_row(state)) {
      if (target > state) has_predecessor[target] = true;
    }
  }
  return std::ranges::count(has_predecessor, false);
}

void expect_known_minimal_size(const GeneratorOptions& options) {
  SCOPED_TRACE(fmt::format("state_count {}, symbol_count {}, seed {}, reduction {}, depth {}",
                           options.state_count, options.symbol_count, options.seed, options.reduction,
                           options.depth));
  const auto generator = make_generator(options);
  const Automaton automaton = generator->generate_automaton();
  ASSERT_EQ(automaton.shape.state_count, options.state_count);
  ASSERT_LT(std::ranges::max(automaton.rows.targets), options.state_count);
  const StateId minimal_state_count = generator->get_minimal_state_count();
  EXPECT_EQ(minimize_with_moore(automaton).output.shape.state_count, minimal_state_count);

  const StateId reachable_count = count_reachable_states(automaton);
  EXPECT_EQ(options.state_count - reachable_count, options.family == "random" ? options.state_count / 50 : 0);
  if (options.family == "product") return;  // Its reduction is approximate.
  EXPECT_NEAR(minimal_state_count, std::max(1.0, reachable_count / options.reduction), 0.5);
}

class FamilyTest : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(All, FamilyTest, testing::ValuesIn(list_families()),
                         [](const auto& info) { return info.param; });

TEST_P(FamilyTest, ReportsTheMinimalSizeOfEverySmallAutomaton) {
  const std::uint32_t min_symbol_count =
      std::set<std::string>{"ids", "mixed", "product"}.contains(GetParam()) ? 4 : 1;
  std::uint32_t seed = 0;
  for (StateId state_count = 1; state_count <= 70; ++state_count) {
    for (const double reduction : {1.0, 1.03, 1.5, 2.0, 3.7, 20.0, 1000.0}) {
      ++seed;
      expect_known_minimal_size(
          {GetParam(), state_count, min_symbol_count + seed % 4, seed, reduction, 1 + seed % 23});
    }
  }
}

TEST_P(FamilyTest, ReportsTheMinimalSizeOfLargerAutomata) {
  expect_known_minimal_size({GetParam(), 2203, 8, 1, 1.03, 30});
  expect_known_minimal_size({GetParam(), 500, 130, 2, 1.25, 7});
  expect_known_minimal_size({GetParam(), 10'007, 5, 3, 1000, 4});
}

TEST_P(FamilyTest, GeneratesEachRangeIndependently) {
  const GeneratorOptions options{.family = GetParam(), .state_count = 5003, .reduction = 2.1, .depth = 100};
  DenseRows joined{.symbol_count = options.symbol_count};
  DenseRows part;
  for (const StateId row_count : {1, 0, 2, 1000, 3999, 1, 0}) {
    make_generator(options)->generate_rows(joined.get_row_count(), row_count, part);
    joined.labels.append(part.labels);
    joined.targets.append(part.targets);
  }
  EXPECT_TRUE(joined == make_generator(options)->generate_automaton().rows);
}

TEST_P(FamilyTest, DependsOnTheSeed) {
  EXPECT_FALSE(make_generator({.family = GetParam(), .state_count = 300, .seed = 1})->generate_automaton() ==
               make_generator({.family = GetParam(), .state_count = 300, .seed = 2})->generate_automaton());
}

TEST_P(FamilyTest, UsesTheWholeIdRangeAtTheStateLimit) {
  constexpr StateId kHighBit = 1U << 31;
  const auto generator =
      make_generator({.family = GetParam(), .state_count = kMaxStateCount, .symbol_count = 4});
  DenseRows rows;
  for (const StateId first_state : {kHighBit - 500, kMaxStateCount - 1000}) {
    generator->generate_rows(first_state, 1000, rows);
    EXPECT_GT(std::ranges::max(rows.targets), kHighBit);
    EXPECT_LT(std::ranges::max(rows.targets), kMaxStateCount);
  }
  EXPECT_GT(generator->get_minimal_state_count(), 4'000'000'000);
}

TEST_P(FamilyTest, UsesTheWholeIdRangeBeyond32Bits) {
  constexpr StateNumber kStateCount = (StateNumber{1} << 35) - 3;
  GeneratorOptions options{.family = GetParam(), .state_count = kStateCount, .symbol_count = 6, .depth = 300};
  const auto native = make_generator(options);
  options.numbering = StateNumbering::kSharded;
  const auto sharded = make_generator(options);
  const ShardedPermutation permutation(kStateCount, RandomStream(options.seed, ~std::uint64_t{0}));
  EXPECT_GT(native->get_minimal_state_count(), kStateCount / 10 * 9);
  RandomStream random(1, 1);
  DenseRows64 expected;
  DenseRows64 row;
  std::set<StateNumber> high_words;
  for (unsigned sample = 0; sample < 2000; ++sample) {
    const StateNumber state = random.draw_uniform64(kStateCount);
    native->generate_rows(state, 1, expected);
    for (StateNumber& target : expected.targets) {
      ASSERT_LT(target, kStateCount);
      high_words.insert(target >> 32);
      target = permutation.get_image(target);
    }
    sharded->generate_rows(permutation.get_image(state), 1, row);
    ASSERT_TRUE(row == expected) << state;
  }
  EXPECT_EQ(high_words.size(), 8);
}

TEST_P(FamilyTest, GivesTheSameAutomatonInEveryNumbering) {
  for (const StateId state_count : {1, 2, 70, 3001}) {
    GeneratorOptions options{GetParam(), state_count, 6, 4, 1.5, 20};
    const Automaton native = make_generator(options)->generate_automaton();
    const std::vector<StateId> expected = list_rows_breadth_first(native);
    for (const auto& [name, numbering] : get_state_numberings()) {
      options.numbering = numbering;
      EXPECT_EQ(list_rows_breadth_first(make_generator(options)->generate_automaton()), expected) << name;
    }
  }
}

TEST(NumberingTest, FollowsTheOrderOfItsSearch) {
  GeneratorOptions options{.family = "mixed", .state_count = 5000, .symbol_count = 8, .depth = 30};
  const auto generate_in = [&](StateNumbering numbering) {
    options.numbering = numbering;
    return make_generator(options)->generate_automaton();
  };
  const Automaton breadth_first = generate_in(StateNumbering::kBreadthFirst);
  EXPECT_THAT(list_rows_breadth_first(breadth_first),
              testing::ElementsAreArray(breadth_first.rows.copy_table(0, options.state_count)));

  const Automaton depth_first = generate_in(StateNumbering::kDepthFirst);
  StateId visited_count = 0;
  const std::function<void(StateId)> visit_state = [&](StateId state) {
    ASSERT_EQ(state, visited_count++);
    for (const StateId target : depth_first.rows.get_row(state)) {
      if (target >= visited_count) visit_state(target);
    }
  };
  visit_state(depth_first.shape.start_state);
  EXPECT_EQ(visited_count, options.state_count);

  EXPECT_GT(count_states_without_lower_predecessor(generate_in(StateNumbering::kInterleaved)), 500);
  EXPECT_GT(count_states_without_lower_predecessor(generate_in(StateNumbering::kHashed)), 500);
}

TEST(NumberingTest, HashedIsInvertibleBeyond32Bits) {
  for (const StateNumber size : {StateNumber{1} << 32, (StateNumber{1} << 35) - 3, StateNumber{1} << 40}) {
    RandomStream random(1, size);
    const Permutation permutation(size, random);
    StateNumber max_image = 0;
    for (StateNumber value = 0; value < 1000; ++value) {
      max_image = std::max(max_image, permutation.get_image(value));
      const StateNumber image = random.draw_uniform64(size);
      ASSERT_EQ(permutation.get_image(permutation.get_preimage(image)), image);
    }
    EXPECT_THAT(max_image, testing::AllOf(testing::Gt(size / 10 * 9), testing::Lt(size)));
  }
}

TEST(NumberingTest, ShardedHasOneAscendingRangePerWorker) {
  for (const StateId size : {12'800, 25'601, 100'003}) {
    const ShardedPermutation permutation(size, RandomStream(1, size));
    StateId range_count = 1;
    StateId adjacent_count = 0;
    for (StateId image = 1; image < size; ++image) {
      const StateId state = permutation.get_preimage(image);
      ASSERT_LT(state, size);
      ASSERT_EQ(permutation.get_image(state), image);
      range_count += state < permutation.get_preimage(image - 1);
      adjacent_count += state == permutation.get_preimage(image - 1) + 1;
    }
    EXPECT_EQ(range_count, ShardedPermutation::kWorkerCount);
    EXPECT_LT(adjacent_count, size / 200);
  }
}

TEST(GeneratorTest, MixedIsMinimalWithSeveralGroupsAndManySeeds) {
  expect_known_minimal_size({"mixed", 280'000, 4, 1, 1.03, 2});
  for (std::uint32_t seed = 0; seed < 24; ++seed) {
    expect_known_minimal_size({"mixed", 1000 + 200 * seed, 4 + seed % 9, seed, 1.1, 1 + 3 * seed});
  }
}

TEST(GeneratorTest, MixedNeedsAboutOneRoundPerSymbolOfItsLongestRule) {
  const auto generator =
      make_generator({.family = "mixed", .state_count = 5000, .symbol_count = 8, .depth = 90});
  EXPECT_NEAR(minimize_with_moore(generator->generate_automaton()).round_count, 90, 5);
}

TEST(GeneratorTest, ProductReportsItsMinimalSizeForEachReductionAndAlphabet) {
  std::uint32_t seed = 0;
  for (const double reduction : {1.0, 1.7, 1000.0}) {
    for (const std::uint32_t symbol_count : {4, 9}) {
      ++seed;
      expect_known_minimal_size(
          {"product", 20'480 + 1001 * seed, symbol_count, seed, reduction, 1 + seed * seed / 3});
    }
  }
  expect_known_minimal_size({"product", 20'481, 70, 1, 1.7, 3});
}

TEST(GeneratorTest, ProductHasALongRepeatAndALowerPredecessorOfEachState) {
  const auto generator = make_generator({"product", 30'007, 6, 1, 1.7, 90});
  const Automaton automaton = generator->generate_automaton();
  EXPECT_EQ(count_states_without_lower_predecessor(automaton), 1);
  EXPECT_GE(minimize_with_moore(automaton).round_count, 90);
  EXPECT_NEAR(generator->get_minimal_state_count(), 0.6 * 30'007, 10);
}

TEST(GeneratorTest, FibonacciSpellsTheFibonacciWord) {
  const Automaton cycle = make_generator({"fibonacci", 13, 1, 1, 1.0})->generate_automaton();
  std::string word;
  for (StateId state = cycle.shape.start_state; word.size() < 14; state = cycle.rows.targets[state]) {
    word += std::to_string(cycle.rows.labels[state]);
  }
  EXPECT_EQ(word, "01001010010010");
}

TEST(GeneratorTest, DeepFamiliesNeedOneRoundPerLayer) {
  for (const char* family : {"counter", "literal", "layered"}) {
    const auto generator =
        make_generator({.family = family, .state_count = 1000, .symbol_count = 8, .depth = 90});
    const Automaton automaton = generator->generate_automaton();
    EXPECT_EQ(minimize_with_moore(automaton).round_count, 89) << family;
  }
}

TEST(GeneratorTest, ScramblingLeavesNoLocality) {
  for (const StateId state_count : {65'535, 65'536, 65'537}) {
    const Automaton cycle = make_generator({.family = "cycle", .state_count = state_count, .symbol_count = 1})
                                ->generate_automaton();
    StateId local_count = 0;
    for (StateId state = 0; state < state_count; ++state) {
      if (cycle.rows.targets[state] / 4096 == state / 4096) ++local_count;
    }
    EXPECT_NEAR(local_count, 4096, 400) << state_count;
  }
}

TEST(GeneratorTest, SinkReceivesThirtyPercentOfAllTransitions) {
  for (const double reduction : {1.0, 8.0}) {
    const Automaton automaton =
        make_generator({.family = "sink", .state_count = 20'000, .reduction = reduction})
            ->generate_automaton();
    std::vector<double> shares(automaton.shape.state_count);
    for (const StateId target : automaton.rows.targets) shares[target] += 1.0 / automaton.rows.targets.size();
    std::ranges::sort(shares, std::greater{});
    EXPECT_NEAR(shares[0], 0.3, 0.005);
    EXPECT_NEAR(shares[100] / shares[800], 8, 2) << "expected Zipf's law";
  }
}

TEST(GeneratorTest, RejectsInvalidOptions) {
  const auto expect_error = [](const GeneratorOptions& options, const std::string& message) {
    EXPECT_THAT([&] { make_generator(options); }, ThrowsMessage<InvalidInputError>(HasSubstr(message)));
  };
  expect_error({.family = "tree", .state_count = 1}, "family is 'tree'");
  expect_error({.family = "sink", .state_count = 0}, "state_count is 0");
  expect_error({.family = "sink", .state_count = (StateNumber{1} << 40) + 1}, "state_count is 1099511627777");
  expect_error({.family = "literal", .state_count = StateNumber{1} << 35, .depth = 4},
               "depth is 4, which needs");
  expect_error({.family = "mixed", .state_count = StateNumber{1} << 40, .depth = 1},
               "depth is 1, which needs");
  expect_error({.family = "sink", .state_count = 1, .symbol_count = 4097}, "symbol_count is 4097");
  expect_error({.family = "ids", .state_count = 1, .symbol_count = 3}, "symbol_count is 3");
  expect_error({.family = "sink", .state_count = 1, .reduction = 0.5}, "reduction is 0.5");
  expect_error({.family = "sink", .state_count = 1, .reduction = std::nan("")}, "reduction is nan");
  expect_error({.family = "counter", .state_count = 1, .depth = 0}, "depth is 0");
  expect_error({.family = "sink",
                .state_count = 1'000'000'000,
                .numbering = StateNumbering::kDepthFirst,
                .memory_limit_bytes = 8'000'000'000},
               "needs 9 GB of memory");
}

}  // namespace
}  // namespace dfamin
