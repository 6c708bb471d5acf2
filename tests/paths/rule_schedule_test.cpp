#include "refine/paths/rule_schedule.h"

#include <gmock/gmock.h>

namespace dfamin {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t kSymbolCount = 16;

/// Runs rounds of constant size. Each constructs its schedule from the checkpoint, as after a recovery.
struct ScheduleRun {
  ScheduleRun(std::uint32_t round_count, std::uint64_t hash_block_count, auto add_votes,
              std::uint64_t raised_count = 10, std::uint64_t renumbered_size = 10) {
    Checkpoint checkpoint;
    bool has_radii = false;
    for (std::uint32_t round = 0; round < round_count; ++round) {
      RuleSchedule schedule(checkpoint, /*state_count=*/1000);
      const std::optional<RoundRule> rule = schedule.choose_rule();
      const bool is_hash = rule && rule->rule == JumpRule::kPathHash;
      kinds += is_hash ? 'H' : rule ? 'C' : '-';
      if (is_hash) lanes = rule->lanes;
      SymbolVotes votes(kSymbolCount);
      if (schedule.needs_votes()) add_votes(round, schedule.get_ranking(), votes);
      const std::uint64_t new_block_count = is_hash ? hash_block_count : 10;
      const bool is_closure = rule && !is_hash;
      EXPECT_TRUE(has_radii || !is_closure) << "round " << round;
      const RoundOutcome outcome{new_block_count, raised_count, is_closure ? raised_count : 0,
                                 renumbered_size};
      predictions += schedule.expects_closure(outcome) ? 'C' : '?';
      has_radii = outcome.renumbered_size < schedule.get_closure_limit(outcome.raised_count);
      schedule.finish_round(outcome, votes);
      checkpoint.block_counts.push_back(checkpoint.progress.block_count += new_block_count);
      ++checkpoint.progress.round;
    }
  }

  std::string kinds;            ///< By round: a closure, a hash or neither.
  std::string predictions;      ///< By round: whether it expects a closure in the next one.
  std::vector<PathLane> lanes;  ///< Of the last hash.
};

using Ranking = std::span<const std::uint32_t>;

TEST(RuleScheduleTest, HashesOnOneSymbolOfEachCounter) {
  const ScheduleRun run(14, /*hash_block_count=*/100, [](std::uint32_t, Ranking ranking, SymbolVotes& votes) {
    votes.add_vote(0, 0b1100, 50, ranking);
    votes.add_vote(0, 0b110000000, 40, ranking);
    votes.add_vote(0, 0b1, 1, ranking);
  });
  EXPECT_EQ(run.kinds, "-CCCHCCHCCHCCH");
  EXPECT_THAT(run.lanes, ElementsAre(PathLane{2, 0}, PathLane{7, 1}));
}

TEST(RuleScheduleTest, SkipsTheClosureAfterAWideOne) {
  const ScheduleRun run(
      10, /*hash_block_count=*/100,
      [](std::uint32_t, Ranking ranking, SymbolVotes& votes) { votes.add_vote(0, 1, 1, ranking); },
      /*raised_count=*/501);
  EXPECT_EQ(run.kinds, "-C-CHC-HC-");
  EXPECT_EQ(run.predictions, "C?C?C??C??");
}

TEST(RuleScheduleTest, SkipsOneClosureAfterARuleHasRenumberedMostStates) {
  const ScheduleRun run(
      10, /*hash_block_count=*/100,
      [](std::uint32_t, Ranking ranking, SymbolVotes& votes) { votes.add_vote(0, 1, 1, ranking); },
      /*raised_count=*/10, /*renumbered_size=*/501);
  EXPECT_EQ(run.kinds, "-C-CH-CH-C");
  EXPECT_EQ(run.predictions, "C?C??C??C?");
}

TEST(RuleScheduleTest, PausesClosuresUntilAWordRepeats) {
  const ScheduleRun run(19, /*hash_block_count=*/10,
                        [](std::uint32_t round, Ranking ranking, SymbolVotes& votes) {
                          votes.add_vote(0, SymbolMask{1} << round % 4, 1, ranking);
                        });
  EXPECT_EQ(run.kinds, "-CCCHCCHCCH-------H");
  EXPECT_THAT(run.lanes, ElementsAre(PathLane{1, 1}, PathLane{0, 2}, PathLane{3, 3}, PathLane{2, 0}));
}

TEST(RuleScheduleTest, EndsAPauseWithoutAMajorityAndHashesEverLessOften) {
  const ScheduleRun run(1000, /*hash_block_count=*/10,
                        [](std::uint32_t, Ranking ranking, SymbolVotes& votes) {
                          for (unsigned symbol = 0; symbol < kSymbolCount; ++symbol)
                            votes.add_vote(0, SymbolMask{1} << symbol, 1, ranking);
                        });
  EXPECT_THAT(run.kinds, testing::StartsWith("-CCCHCCHCCH-CCH"));
  EXPECT_LE(std::ranges::count(run.kinds, 'H'), 25);
  EXPECT_LE(std::ranges::count(run.kinds, '-'), 13);
}

}  // namespace
}  // namespace dfamin
