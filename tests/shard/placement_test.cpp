#include "shard/placement.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace dfamin {
namespace {

constexpr Shape kLargestShape{kMaxStateCount, 64, 0};

TEST(Placement, GivesEachRankConsecutiveIndexesUpToTheStateLimit) {
  const Placement placement(kLargestShape, 7);
  std::vector<StateId> next_indexes(7);
  for (std::uint32_t chunk = 0; chunk < placement.get_chunk_count(); ++chunk) {
    const StateLocation owner = placement.locate_state(chunk << placement.get_chunk_bits());
    ASSERT_EQ(owner.index, next_indexes.at(owner.rank));
    next_indexes[owner.rank] += 1U << placement.get_chunk_bits();
  }
  EXPECT_LE(std::ranges::max(next_indexes), 1.001 * std::ranges::min(next_indexes));
  EXPECT_EQ(Placement(kLargestShape, 1).locate_state(kMaxStateCount - 1).index, kMaxStateCount - 1);
}

TEST(Placement, KeepsTheChunksOfSurvivorsAndSpreadsTheOthers) {
  const Placement before(kLargestShape, 5);
  const std::vector<Rank> shard_ranks{3, kNoRank, 0, 1, 2};
  const Placement after(kLargestShape, shard_ranks);
  std::vector<double> adopted_counts(4);
  for (std::uint32_t chunk = 0; chunk < before.get_chunk_count(); ++chunk) {
    const StateId state = chunk << before.get_chunk_bits();
    const Rank survivor = shard_ranks[before.locate_state(state).rank];
    if (survivor == kNoRank) {
      ++adopted_counts.at(after.locate_state(state).rank);
    } else {
      ASSERT_EQ(after.locate_state(state).rank, survivor);
    }
  }
  EXPECT_LT(std::ranges::max(adopted_counts), 1.05 * std::ranges::min(adopted_counts));
}

}  // namespace
}  // namespace dfamin
