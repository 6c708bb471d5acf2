// The cases of block numbering that small automata do not reach.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "refine/rounds/splitter.h"

namespace dfamin {
namespace {

RankShares make_unequal_shares(Rank rank_count) {
  std::vector<Weight> weights;
  for (Rank rank = 0; rank < rank_count; ++rank) weights.push_back(1 + rank * 7 % kFullWeight);
  return RankShares(weights);
}

TEST(BlockLayout, IsABijectionUpToTheStateLimit) {
  for (const Rank rank_count : {1, 3, 800, 2000}) {
    const BlockLayout layout(kMaxStateCount, make_unequal_shares(rank_count));
    std::set<std::pair<Rank, LocalIndex>> locations;
    for (BlockId block(kMaxStateCount - 1); block > 1'000'003;
         block = BlockId(block - (block % 2 == 0 ? 1 : 1'000'003))) {
      const StateLocation owner = layout.locate_block(block);
      ASSERT_EQ(layout.get_block(layout.get_order(block)), block);
      ASSERT_EQ(layout.get_order_owner(layout.get_order(block)), owner.rank);
      ASSERT_LT(owner.index, layout.get_slot_count(owner.rank));
      ASSERT_TRUE(locations.emplace(owner.rank, owner.index).second);
    }
  }
}

TEST(KeyCombiner, KeepsTheCountOfEachSubblockAcrossRoundsWithAStaleTable) {
  std::mt19937 random(1);
  KeyCombiner combiner;
  for (const std::uint32_t subblock_count : {50'000, 10, 3000, 50'000}) {
    Buffer<Key> keys(1000 * KeyCombiner::kMaxBatchSize);
    for (Key& key : keys) {
      // Four subblocks differ only in a word that the combiner does not hash.
      const std::uint32_t subblock = random() % subblock_count;
      key = {subblock / 64, {subblock % 64 / 4, subblock % 4, 0}, 1 + subblock % 3};
    }
    Buffer<std::uint32_t> indexes(keys.size());
    combiner.clear_keys(keys.size());
    for (std::size_t first = 0; first < keys.size(); first += KeyCombiner::kMaxBatchSize)
      combiner.add_keys(std::span(keys).subspan(first, KeyCombiner::kMaxBatchSize), &indexes[first]);

    Buffer<Key> combined = combiner.get_keys();
    EXPECT_LT(combined.size(), keys.size());
    for (std::size_t index = 0; index < keys.size(); ++index) {
      ASSERT_TRUE(combined[indexes[index]].has_same_subblock(keys[index]));
      combined[indexes[index]].count -= keys[index].count;
    }
    EXPECT_EQ(std::ranges::count(combined, 0U, &Key::count), combined.size());
  }
}

TEST(Splitter, SeparatesHeavyKeysThatAgreeInTheirFirst64Bits) {
  Splitter splitter(2, /*lists_holders=*/true);
  const std::vector<Buffer<Key>> messages{{Key{0, {5, 6, 9}, 1}, Key{0, {5, 6, 3}, 2}},
                                          {Key{0, {5, 6, 9}, 4}}};
  const auto [numbering, assignments] = splitter.split_blocks(messages, [](std::span<const Tally> tallies) {
    EXPECT_EQ(tallies.size(), 1);
    EXPECT_EQ(tallies[0].subblock_count, 2);
    EXPECT_EQ(tallies[0].largest_subblock_size, 5);
    return Numbering{.decisions = {NumberingDecision{0, 0}}};
  });
  EXPECT_EQ(assignments[0][1].offset_plus_one, 1);
  EXPECT_EQ(assignments[0][0].offset_plus_one, 2);
  EXPECT_EQ(assignments[1][0].offset_plus_one, 2);
}

TEST(NumberSubblocks, MovesASmallerRemainderOfABlockAbove2To31) {
  StateId size = 4'000'000'000;
  const Buffer<Tally> tallies{{0, 2, 10, 6}, {0, 1, 2'500'000'000, 2'500'000'000}};
  const Numbering numbering = number_subblocks(tallies, BlockLayout(kMaxStateCount, make_unequal_shares(2)),
                                               [&](BlockId) -> StateId& { return size; });
  EXPECT_EQ(size, 2'500'000'000);
  EXPECT_EQ(numbering.new_block_count, 3);
  EXPECT_EQ(numbering.renumbered_count, 1'500'000'000);
  ASSERT_EQ(numbering.remainder_moves.size(), 1);
  EXPECT_EQ(numbering.remainder_moves[0].size, 1'499'999'990);
  EXPECT_EQ(numbering.decisions[0].first_offset, 1);
  EXPECT_EQ(numbering.decisions[1].has_retained_subblock, 1);
}

TEST(NumberSubblocks, MovesARemainderOnlyIfASubblockExceedsItByMoreThanTheBias) {
  for (const StateId excess : {kRemainderBias, kRemainderBias + 1}) {
    StateId size = 20 + excess;
    const Buffer<Tally> tallies{{0, 1, 10 + excess, 10 + excess}};
    number_subblocks(tallies, BlockLayout(100, make_unequal_shares(1)),
                     [&](BlockId) -> StateId& { return size; });
    EXPECT_EQ(size, excess == kRemainderBias ? 10 : 10 + excess);
  }
}

}  // namespace
}  // namespace dfamin
