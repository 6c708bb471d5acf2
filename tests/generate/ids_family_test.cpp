// The expected ranges are those of automata compiled from public rule sets (docs/reference/generators.md).
#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "bench/input_statistics/statistics.h"
#include "generate/generator.h"
#include "rows/ids.h"

namespace dfamin {
namespace {

auto match_range(double minimum, double maximum) {
  return testing::AllOf(testing::Ge(minimum), testing::Le(maximum));
}

TEST(IdsFamilyTest, ResemblesRealAutomataAtEverySize) {
  for (const StateId state_count : {1'100'000, 2'000'000'000}) {
    SCOPED_TRACE(state_count);
    const RowSource source = open_generator({.family = "ids", .state_count = state_count});
    EXPECT_THAT(measure_compression_ratio(source, 100), match_range(8, 50));
    EXPECT_THAT(measure_remote_targets(source, state_count < 2'000'000 ? 32 : 800, 1), match_range(1, 5));
  }
}

TEST(IdsFamilyTest, NeedsHundredsOfRoundsAndHasManyLabels) {
  const DenseRows rows = make_generator({.family = "ids", .state_count = 20'000})->generate_automaton().rows;
  EXPECT_THAT(count_moore_rounds(rows), match_range(100, 750));
  EXPECT_GT(std::set(rows.labels.begin(), rows.labels.end()).size(), 1500);
}

TEST(IdsFamilyTest, EveryStateHasAnEdgeFromASmallerState) {
  // The first case has three flag sets, and the others have several line numbers.
  for (const double reduction : {1.03, 2.5, 1000.0}) {
    const Automaton automaton =
        make_generator({.family = "ids", .state_count = 2'100'101, .symbol_count = 8, .reduction = reduction})
            ->generate_automaton();
    std::vector<bool> is_discovered(automaton.shape.state_count);
    is_discovered[automaton.shape.start_state] = true;
    for (StateId state = 0; state < automaton.shape.state_count; ++state) {
      ASSERT_TRUE(is_discovered[state]) << "state " << state << ", reduction " << reduction;
      for (const StateId target : automaton.rows.get_row(state)) is_discovered[target] = true;
    }
  }
}

}  // namespace
}  // namespace dfamin
