// The cases of block numbering that small automata do not reach.
#include "refine/split/numbering.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "refine/block_layout.h"
#include "refine/split/dictionary_codec.h"

namespace dfamin {
namespace {

RankShares make_unequal_shares(Rank rank_count) {
  std::vector<MemoryShare> shares;
  for (Rank rank = 0; rank < rank_count; ++rank) shares.push_back(1 + rank * 7 % kFullShare);
  return RankShares(shares);
}

TEST(BlockLayout, IsABijectionUpToTheStateLimit) {
  for (const Rank rank_count : {1, 3, 800, 2000}) {
    const BlockLayout layout(kMaxStateCount, make_unequal_shares(rank_count));
    std::set<std::pair<Rank, LocalIndex>> locations;
    for (BlockId block(kMaxStateCount - 1); block > 1'000'003;
         block = BlockId(block - (block % 2 == 0 ? 1 : 1'000'003))) {
      const StateLocation owner = layout.locate_block(block);
      ASSERT_EQ(layout.get_block(layout.get_sort_key(block)), block);
      ASSERT_EQ(layout.get_sort_key_owner(layout.get_sort_key(block)), owner.rank);
      ASSERT_LT(owner.index, layout.get_slot_count(owner.rank));
      ASSERT_TRUE(locations.emplace(owner.rank, owner.index).second);
    }
  }
}

TEST(KeyCombiner, KeepsTheSizeOfEachSubblockAcrossRoundsWithAStaleTable) {
  std::mt19937 random(1);
  KeyCombiner combiner;
  for (const std::uint32_t subblock_count : {50'000, 10, 3000, 50'000}) {
    Buffer<Key> keys(1000 * KeyCombiner::kMaxBatchSize);
    for (Key& key : keys) {
      // Four subblocks differ only in a word that the combiner does not hash.
      const std::uint32_t subblock = random() % subblock_count;
      key = {subblock / 64, {subblock % 64 / 4, subblock % 4}, 0, 1 + subblock % 3};
    }
    Buffer<std::uint32_t> indexes(keys.size());
    for (std::size_t first = 0; first < keys.size(); first += KeyCombiner::kMaxBatchSize)
      combiner.add_keys(std::span(keys).subspan(first, KeyCombiner::kMaxBatchSize), &indexes[first]);

    Buffer<Key> combined = combiner.take_keys();
    EXPECT_LT(combined.size(), keys.size());
    for (std::size_t index = 0; index < keys.size(); ++index) {
      ASSERT_TRUE(combined[indexes[index]].has_same_subblock(keys[index]));
      combined[indexes[index]].weighted_size -= keys[index].weighted_size;
    }
    EXPECT_EQ(std::ranges::count(combined, 0U, &Key::weighted_size), combined.size());
  }
}

TEST(DictionaryCodec, RestoresTheKeysAndSendsRepeatedFingerprintsOnce) {
  std::mt19937 random(3);
  for (const std::uint32_t fingerprint_count : {1, 20, 50'000}) {
    Buffer<Key> keys(100'000);
    for (std::uint32_t index = 0; index < keys.size(); ++index) {
      // Fingerprint 0 is valid. From choice 20 on, some differ only in the word that the codec does not hash.
      const std::uint32_t choice = random() % fingerprint_count;
      keys[index] = {index, {choice, choice % 20 * 0x85EBCA6B}, choice % 2, 1};
    }
    const Bytes encoded = encode_with_dictionary(keys);
    Buffer<Key> decoded;
    decode_with_dictionary(encoded, decoded);
    EXPECT_TRUE(std::move(decoded).reinterpret_as<std::byte>() == Bytes(std::as_bytes(std::span(keys))));
    if (fingerprint_count <= 20) {
      EXPECT_LT(encoded.size(), 2 * keys.size());
    }
    EXPECT_THROW(decode_with_dictionary(std::span(encoded).first(encoded.size() - 1), decoded),
                 CorruptDataError);
  }
}

TEST(KeyGrouper, SeparatesHeavyKeysThatAgreeInTheirFirst64Bits) {
  const KeyGroups groups =
      KeyGrouper().group_keys({{Key{0, {5, 6}, 9, 1}, Key{0, {5, 6}, 3, 2}}, {Key{0, {5, 6}, 9, 4}}});
  ASSERT_EQ(groups.tallies.size(), 1);
  EXPECT_EQ(groups.tallies[0].subblock_count, 2);
  EXPECT_EQ(groups.tallies[0].largest_subblock_size, 5);
  EXPECT_EQ(groups.key_subblocks, (Buffer<std::uint32_t>{1, 0, 1}));
}

TEST(KeyGrouper, SortsManyKeysWhateverTheirDistribution) {
  std::mt19937 random(2);
  const auto draw_word = [&] { return static_cast<std::uint32_t>(random()); };
  const std::vector<std::function<Key()>> distributions{
      [&] {
        return Key{0, {draw_word(), 0}, 1, 1};
      },
      [&] {
        return Key{7, {7, draw_word() % 30'000}, 1, 1};
      },
      [&] {
        return Key{draw_word(), {draw_word(), 0}, 0, 1};
      },
      [&] {
        return Key{random() % 100 == 0 ? draw_word() : 9000 + draw_word() % 999, {draw_word() % 99}, 0, 1};
      }};
  for (const std::function<Key()>& draw_key : distributions) {
    std::vector<Buffer<Key>> messages{Buffer<Key>(30'000), {}, Buffer<Key>(3), Buffer<Key>(40'000)};
    std::map<std::pair<std::uint32_t, std::array<std::uint32_t, 2>>, StateId> expected_offsets;
    for (Buffer<Key>& message : messages) {
      std::ranges::generate(message, draw_key);
      for (const Key& key : message) expected_offsets[{key.sort_key, key.fingerprint}];
    }
    StateId subblock_count = 0;
    for (auto& [subblock, offset] : expected_offsets) offset = subblock_count++;

    const KeyGroups groups = KeyGrouper().group_keys(messages);
    const std::uint32_t* subblock = groups.key_subblocks.data();
    for (const Buffer<Key>& message : messages) {
      for (const Key& key : message)
        ASSERT_EQ(*subblock++, expected_offsets.at({key.sort_key, key.fingerprint}));
    }
  }
}

TEST(Numbering, MovesASmallerRemainderOfABlockAbove2To31) {
  const Buffer<Tally> tallies{{0, 2, 10, 6}, {0, 1, 2'500'000'000, 2'500'000'000}};
  Buffer<NumberingDecision> decisions(tallies.size());
  Numbering numbering{.heavy_block_size = 100};
  const Numbering::Outcome outcome = numbering.number_block(4'000'000'000, tallies, decisions.data());
  EXPECT_EQ(outcome.retained_size, 2'500'000'000);
  EXPECT_EQ(outcome.remainder_size, 1'499'999'990);
  EXPECT_EQ(outcome.remainder_assignment.child_index, 1);
  EXPECT_EQ(outcome.remainder_assignment.get_block(), 0);
  EXPECT_EQ(numbering.new_block_count, 3);
  EXPECT_EQ(numbering.renumbered_size, 1'500'000'000);
  EXPECT_EQ(decisions[0].earlier_child_count, 1);
  EXPECT_EQ(decisions[1].has_retained_subblock, 1);
  EXPECT_EQ(decisions[1].earlier_child_count, 3);
}

TEST(Numbering, MovesARemainderOnlyIfASubblockExceedsItByMoreThanTheBias) {
  for (const StateId excess : {kRemainderBias, kRemainderBias + 1}) {
    const Buffer<Tally> tallies{{0, 1, 10 + excess, 10 + excess}};
    NumberingDecision decision{};
    EXPECT_EQ(Numbering{.heavy_block_size = 100}.number_block(20 + excess, tallies, &decision).retained_size,
              excess == kRemainderBias ? 10 : 10 + excess);
  }
}

}  // namespace
}  // namespace dfamin
