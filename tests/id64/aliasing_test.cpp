// No hash, key or cache may take a state x for x + 2^32.
#include <gmock/gmock.h>

#include "refine/recent_states.h"
#include "refine/search/offer_cache.h"
#include "refine/split/key_groups.h"
#include "rows/row_digest.h"
#include "rows/row_hasher.h"
#include "shard/lookup_plan.h"
#include "verify/kernels/multiset_hash.h"
#include "verify/kernels/row_hashes.h"
#include "verify/kernels/splits.h"
#include "verify/kernels/target_blocks.h"

namespace dfamin {
namespace {

constexpr StateId kLow = 12345;
constexpr StateId kHigh = kLow + (StateId{1} << 32);

/// `compute(state)` must differ for kLow and for each state that has one more of the bits 32 to 39.
void expect_all_bits_count(const auto& compute) {
  for (unsigned bit = 32; bit < 40; ++bit)
    EXPECT_FALSE(compute(kLow) == compute(kLow | StateId{1} << bit)) << bit;
}

/// `hash_row(state, table)` must depend on the state and on each target, whether in a vector or after the
/// last.
void expect_whole_row_counts(std::uint32_t symbol_count, const auto& hash_row) {
  std::vector<StateId> table(1 + symbol_count, kLow);
  expect_all_bits_count([&](StateId state) { return hash_row(state, table); });
  for (std::size_t column = 1; column < table.size(); ++column) {
    expect_all_bits_count([&](StateId target) {
      std::vector<StateId> changed = table;
      changed[column] = target;
      return hash_row(kLow, changed);
    });
  }
}

TEST(AliasingTest, RowHashes) {
  constexpr std::uint32_t kSymbolCount = 20;
  using Table = std::span<const StateId>;
  const Shape shape{kMaxStateCount, kSymbolCount};
  const RowHasher identity(generate_row_hash_key(), kSymbolCount);
  const verify::MultisetHasher multiset(ByteReader(verify::draw_multiset_key(kSymbolCount)), kSymbolCount);
  expect_whole_row_counts(kSymbolCount,
                          [&](StateId state, Table table) { return digest_table(shape, state, table); });
  expect_whole_row_counts(
      kSymbolCount, [&](StateId state, Table table) { return checksum_table(state, kSymbolCount, table); });
  expect_whole_row_counts(kSymbolCount, [&](StateId state, Table table) {
    return identity.hash_table({&state, 1}, table);
  });
  // A row of distinct targets has one patch for each symbol, and any other has sets of symbols.
  for (const StateId step : {0, 1}) {
    const auto sum_row = [&](StateId state, Table table) {
      DenseRows rows{kSymbolCount, {narrow_cast<Label>(table[0])}, Buffer<StateId>(table.subspan(1))};
      for (std::size_t symbol = 0; symbol < kSymbolCount; ++symbol) rows.targets[symbol] += step * symbol;
      PackedRows packed;
      pack_rows(rows, packed);
      std::array<verify::LinearHash, 1> contents;
      const std::uint64_t checksum = verify::hash_and_checksum_rows(
          verify::RowWalk(packed), {&state, 1}, packed.patch_targets, multiset.get_linear_hasher(), contents);
      EXPECT_EQ(checksum, checksum_rows(state, rows));
      verify::MultisetHash hash;
      multiset.add_rows({&state, 1}, contents, hash);
      return std::pair(hash, checksum);
    };
    expect_whole_row_counts(kSymbolCount,
                            [&](StateId state, Table table) { return sum_row(state, table).first; });
    expect_whole_row_counts(kSymbolCount,
                            [&](StateId state, Table table) { return sum_row(state, table).second; });
  }
  expect_all_bits_count([&](StateId state) { return identity.hash_states({&state, 1}); });
  expect_all_bits_count([&](StateId state) { return digest_shape({kMaxStateCount, 1, state}); });
}

TEST(AliasingTest, PairHashes) {
  const verify::MultisetHasher multiset(ByteReader(verify::draw_multiset_key(1)), 1);
  const auto hash_pair = [&](StateId state, StateId value) {
    verify::MultisetHash hash;
    multiset.add_pairs({&state, 1}, {&value, 1}, hash);
    return hash;
  };
  expect_all_bits_count([&](StateId state) { return hash_pair(state, 0); });
  expect_all_bits_count([&](StateId state) { return hash_pair(0, state); });
  expect_all_bits_count([](StateId state) { return fold_pair(state, 0); });
  expect_all_bits_count([](StateId state) { return fold_pair(0, state); });
  EXPECT_NE(fold_pair(kHigh, kLow), fold_pair(kLow, kHigh));
}

TEST(AliasingTest, SplitsOfTheVerifier) {
  expect_all_bits_count([](StateId parent) { return verify::SplitCount{parent, 1, 1}.get_key(); });
  const verify::MultisetHasher multiset(ByteReader(verify::draw_multiset_key(1)), 1);
  const auto hash_element = [&](verify::MultisetElement element) {
    return multiset.hash_elements({&element, 1}).products;
  };
  expect_all_bits_count([&](StateId parent) { return hash_element({parent, 1, {}}); });
  expect_all_bits_count([&](StateCount count) { return hash_element({0, 1, {}, count}); });
}

TEST(AliasingTest, SignaturesOfTheVerifier) {
  const verify::MultisetHasher multiset(ByteReader(verify::draw_multiset_key(1)), 1);
  const auto hash_target = [&](StateId block) {
    const verify::AncestorForest forest{.nodes = {{block, verify::kRootBirth, 0, 0}}};
    const std::array<verify::NodeHandle, 1 + kRowPadding> targets{};
    Buffer<verify::BlockHashes> results;
    verify::BlockHasher(forest, multiset.get_linear_hasher())
        .hash_blocks({{}, {}, 1, targets.data(), 1}, std::array{verify::BlockQuery{0, 5}}, results);
    return results[0];
  };
  expect_all_bits_count([&](StateId block) { return hash_target(block).earlier; });
  expect_all_bits_count([&](StateId block) { return hash_target(block).later; });
}

TEST(AliasingTest, CachesOfStates) {
  // With two slots, several of these states share one.
  RecentStates recent_states(1);
  OfferCache offers(1);
  for (StateId state = kLow; state < kMaxStateCount; state += kHigh - kLow) {
    EXPECT_TRUE(recent_states.insert_state(state));
    EXPECT_EQ(offers.insert_offers({&state, 1}, /*key=*/kHigh, /*source=*/0).size(), 1);
    EXPECT_EQ(offers.insert_offers({&state, 1}, /*key=*/kHigh, /*source=*/0).size(), 0);
    EXPECT_EQ(offers.insert_offers({&state, 1}, /*key=*/kLow, /*source=*/0).size(), 1);
  }
}

TEST(AliasingTest, RequestsOfALookup) {
  const std::array states{kHigh, kLow, kMaxStateCount - 1, kHigh};
  const LookupPlan plan(1, states, [](StateId) { return StateLocation{}; });
  EXPECT_THAT(plan.get_requested_keys(), testing::ElementsAre(kLow, kHigh, kMaxStateCount - 1));
  EXPECT_THAT(plan.get_request_indexes(), testing::ElementsAre(1, 0, 2, 1));
}

TEST(AliasingTest, SortKeys) {
  using Pair = SortKey<BlockId, StateId>;
  Buffer<Pair> pairs;
  for (StateId index = 0; index < 100; ++index)
    pairs.push_back({BlockId(index % 10 << 32), (99 - index) << 32});
  sort_keys(pairs);
  for (StateId index = 0; index < pairs.size(); ++index) {
    EXPECT_EQ(pairs[index].get_high(), index / 10 << 32);
    EXPECT_EQ(pairs[index].get_low(), (index % 10 * 10 + 9 - index / 10) << 32);
  }
}

// Enough keys to be divided into ranges. They differ only in the highest bits of the block, or the lowest of
// the fingerprint.
TEST(AliasingTest, KeysOfARound) {
  constexpr std::uint32_t kBlockCount = 256;
  constexpr std::uint32_t kSubblockCount = 100;
  std::vector<Buffer<Key>> messages(2);
  for (std::uint32_t index = 0; index < 2 * kBlockCount * kSubblockCount; ++index) {
    const StateId block = index * 77 % kBlockCount;
    messages[index % 2].push_back(
        {kLow | block << 32, {7, 7}, index / kBlockCount % kSubblockCount * 2 + 1, kHigh});
  }
  const KeyGroups groups = KeyGrouper().group_keys(std::move(messages));
  ASSERT_EQ(groups.tallies.size(), kBlockCount);
  EXPECT_EQ(groups.heavy_tallies.size(), kBlockCount);
  for (StateId block = 0; block < kBlockCount; ++block) {
    const Tally& tally = groups.tallies[block];
    EXPECT_EQ(tally.sort_key, kLow | block << 32);
    EXPECT_EQ(tally.subblock_count, kSubblockCount);
    EXPECT_EQ(tally.touched_size, 2 * kSubblockCount * kHigh);
  }
}

}  // namespace
}  // namespace dfamin
