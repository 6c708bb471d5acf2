#include "shard/placement.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "rows/ids.h"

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

TEST(Placement, DividesChunksAndHashesByShareAlsoAfterALoss) {
  const std::vector<MemoryShare> shares{16, 7, 16, 1, 12};
  const Placement before(kLargestShape, std::vector<Rank>{0, 1, 2, 3, 4}, shares);
  const std::vector<Rank> shard_ranks{0, 1, kNoRank, 2, 3};
  const Placement after(kLargestShape, shard_ranks, shares);
  std::vector<double> counts_before(5);
  std::vector<double> counts_after(4);
  for (std::uint32_t chunk = 0; chunk < before.get_chunk_count(); ++chunk) {
    const Rank shard = before.locate_state(chunk << before.get_chunk_bits()).rank;
    const Rank rank = after.locate_state(chunk << before.get_chunk_bits()).rank;
    ASSERT_TRUE(shard == 2 || rank == shard_ranks[shard]);
    ++counts_before[shard];
    ++counts_after[rank];
  }
  for (const Rank shard : {0, 1, 3, 4}) {
    const Rank rank = shard_ranks[shard];
    EXPECT_NEAR(counts_before[shard] / before.get_chunk_count(), shares[shard] / 52.0, 0.001);
    EXPECT_NEAR(counts_after[rank] / before.get_chunk_count(), shares[shard] / 36.0, 0.005);
    const std::uint64_t first_value = after.get_shares().get_first_value(rank, 32);
    const std::uint64_t end_value = after.get_shares().get_first_value(rank + 1, 32);
    EXPECT_NEAR(end_value - first_value, 0x1p32 * shares[shard] / 36, 1);
    EXPECT_EQ(after.get_shares().find_owner(first_value, 32), rank);
    EXPECT_EQ(after.get_shares().find_owner(end_value - 1, 32), rank);
  }
}

}  // namespace
}  // namespace dfamin
