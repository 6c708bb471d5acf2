#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <set>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "rows/row_set.h"
#include "tests/support/temporary_directory.h"
#include "tests/verify/stored_proof.h"
#include "verify/kernels/distinct_keys.h"
#include "verify/kernels/row_hashes.h"
#include "verify/kernels/target_blocks.h"

namespace dfamin::verify {
namespace {

/// Returns a tree with long paths, whose births are multiples of `step`.
AncestorForest generate_tree(std::mt19937& random, StateId state_count, std::uint32_t step) {
  AncestorForest forest{.nodes = {{0, kRootBirth, 0, 0}}};
  for (StateId state = 1; state < state_count; ++state) {
    const std::uint32_t parent = state - 1 - random() % std::min<StateId>(state, 8);
    const Birth birth = forest.nodes[parent].birth + step * (1 + random() % 2);
    forest.nodes.push_back({state * 0x9E3779B1, birth, parent, 0});
  }
  return forest;
}

/// Calls `test` once for each instruction set.
void run_on_instruction_sets(const auto& test) {
  for (const std::int64_t instruction_set : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(instruction_set);
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

LinearHash hash_targets(const LinearHasher& hasher, std::span<const StateId> targets) {
  LinearHash hash;
  for (std::size_t symbol = 0; symbol < hasher.get_symbol_count(); ++symbol)
    hash = hash + hasher.hash_change(symbol, 0, targets[symbol]);
  return hash;
}

TEST(RowWalkTest, VisitsEachRowOnceWithItsTargets) {
  run_on_instruction_sets([] {
    std::mt19937 random(1);
    for (int iteration = 0; iteration < 40; ++iteration) {
      const DenseRows dense = generate_automaton(random, iteration % 4 == 0 ? 4000 : 100).rows;
      PackedRows rows;
      pack_rows(dense, rows);
      std::vector<int> visit_counts(rows.get_row_count());
      RowWalk(rows).visit_states(rows.patch_targets, [&](const RowWindow<StateId>& window) {
        for (std::size_t index = 0; index < window.steps.size(); ++index) {
          const std::size_t row = window.steps[index].row;
          ++visit_counts.at(row);
          ASSERT_EQ(window.steps[index].label, dense.labels[row]);
          ASSERT_TRUE(
              std::equal(dense.get_row(row).begin(), dense.get_row(row).end(), window.get_targets(index)));
        }
      });
      ASSERT_THAT(visit_counts, testing::Each(1));
    }
  });
}

// A complete binary tree of references needs the most levels. Each row patches the symbol of its depth.
TEST(RowWalkTest, ExpandsTheDeepestStackOfTheLargestPiece) {
  constexpr std::uint32_t kSymbolCount = 16;
  constexpr std::uint32_t kRowCount = UINT16_MAX;
  PackedRows rows{.symbol_count = kSymbolCount,
                  .labels = Buffer<Label>(kRowCount, 0),
                  .references = {0},
                  .patch_offsets = {0, 1},
                  .patch_targets = {0},
                  .patch_symbols = {kSymbolCount},
                  .symbol_sets = {{(1U << kSymbolCount) - 1, 0}}};
  for (std::uint32_t row = 1; row < kRowCount; ++row) {
    rows.references.push_back((row - 1) / 2);
    rows.patch_offsets.push_back(row + 1);
    rows.patch_targets.push_back(row);
    rows.patch_symbols.push_back(get_bit_width(row + 1) - 1);
  }
  std::size_t row_count = 0;
  RowWalk(rows).visit_states(rows.patch_targets, [&](const RowWindow<StateId>& window) {
    for (std::size_t index = 0; index < window.steps.size(); ++index, ++row_count) {
      std::vector<StateId> expected(kSymbolCount);
      for (std::uint32_t row = window.steps[index].row; row != 0; row = rows.references[row])
        expected[rows.patch_symbols[row]] = row;
      ASSERT_TRUE(std::equal(expected.begin(), expected.end(), window.get_targets(index)));
    }
  });
  EXPECT_EQ(row_count, kRowCount);
}

TEST(RowHashesTest, EqualTheSumsOverAllSymbolsOfEachRow) {
  run_on_instruction_sets([] {
    std::mt19937 random(1);
    for (int iteration = 0; iteration < 60; ++iteration) {
      const DenseRows dense = generate_automaton(random, 300).rows;
      PackedRows rows;
      if (iteration % 2 == 0) {
        pack_rows(dense, rows);
      } else {
        rows = draw_packed_rows(dense, random);
      }
      const auto map_state = [](StateId state) { return ~state * 0x9E3779B1; };
      Buffer<StateId> patch_states(rows.patch_targets.size());
      std::ranges::transform(rows.patch_targets, patch_states.begin(), map_state);
      const MultisetHasher multiset(ByteReader(draw_multiset_key(rows.symbol_count)), rows.symbol_count);
      const LinearHasher& hasher = multiset.get_linear_hasher();
      std::vector<LinearHash> hashes(rows.get_row_count());
      ASSERT_EQ(
          hash_and_checksum_rows(RowWalk(rows), list_states(7, hashes.size()), patch_states, hasher, hashes),
          checksum_rows(7, dense));
      for (std::size_t row = 0; row < hashes.size(); ++row) {
        std::vector<StateId> targets(rows.symbol_count);
        std::ranges::transform(dense.get_row(row), targets.begin(), map_state);
        ASSERT_EQ(hashes[row], hasher.hash_label(dense.labels[row]) + hash_targets(hasher, targets));
      }
      ASSERT_EQ(hash_and_checksum_rows(RowWalk(rows), list_states(7, hashes.size()), rows.patch_targets,
                                       hasher, hashes),
                checksum_rows(7, dense));
      for (std::size_t row = 0; row < hashes.size(); ++row) {
        const std::vector<StateId> targets(dense.get_row(row).begin(), dense.get_row(row).end());
        ASSERT_EQ(hashes[row], hasher.hash_label(dense.labels[row]) + hash_targets(hasher, targets));
      }
    }
  });
}

TEST(RoundRangeTest, IncludesItsRoundsAfterCodingAndAtAParent) {
  constexpr std::array kRounds{0U, 1U, 6U, 7U, 8U, 9U, 65527U, 65534U, 65535U, 65536U, kMaxRound};
  const auto includes_rounds = [](RoundRange range, std::uint32_t first, std::uint32_t last) {
    return range.get_first_round() <= first && range.get_last_round() >= last;
  };
  for (const std::uint32_t first : kRounds) {
    for (const std::uint32_t last : kRounds) {
      if (last < first) continue;
      RoundRange range;
      range.include_range({first, last});
      for (const std::uint32_t length_count : {1, 8}) {
        const RoundRange decoded = RoundRange::decode_range(range.encode_range(length_count), length_count);
        EXPECT_TRUE(includes_rounds(decoded, first, last));
        EXPECT_EQ(decoded.get_first_round(), range.get_first_round());
      }
      for (const std::uint32_t birth_round : kRounds) {
        if (birth_round < first) continue;
        EXPECT_TRUE(range.needs_parent(get_birth(birth_round)));
        EXPECT_TRUE(includes_rounds(range.get_parent_range(get_birth(birth_round)), first,
                                    std::min(last, birth_round)));
      }
    }
  }
}

TEST(LinearHasherTest, DependsOnEachWord) {
  for (const std::uint32_t symbol_count : {1, 7, 16, 20, 64, 70}) {
    const MultisetHasher multiset(ByteReader(draw_multiset_key(symbol_count)), symbol_count);
    const LinearHasher& hasher = multiset.get_linear_hasher();
    std::set<std::array<std::uint64_t, LinearHash::kSumCount>> hashes{LinearHash{}.sums,
                                                                      hasher.hash_label(1).sums};
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol)
      hashes.insert(hasher.hash_change(symbol, 0, 1).sums);
    for (std::uint32_t word = 0; word < 2 * kMaxLaneCount; ++word) {
      hashes.insert(hasher.hash_result(word / 2, std::uint64_t{1} << word % 2 * 32).sums);
    }
    EXPECT_EQ(hashes.size(), 2 + symbol_count + 2 * kMaxLaneCount);
  }
}

TEST(MultisetHasherTest, DependsOnEachBitOfAnElement) {
  const MultisetHasher hasher(ByteReader(draw_multiset_key(1)), 1);
  std::set<decltype(MultisetHash::products)> hashes;
  const auto add_element = [&](const MultisetElement& element) {
    EXPECT_TRUE(hashes.insert(hasher.hash_elements({&element, 1}).products).second);
  };
  add_element({0, 0, {}});
  for (unsigned bit = 0; bit < 64; ++bit) {
    const std::uint64_t value = std::uint64_t{1} << bit;
    if (bit < 32) add_element({0, get_low_bits(value), {}});
    if (bit < 8 * sizeof(StateId)) add_element({static_cast<StateId>(value), 0, {}});
    for (const LinearHash content : {LinearHash{{value, 0, 0}}, {{0, value, 0}}, {{0, 0, value}}})
      add_element({0, 0, content});
  }
}

TEST(MultisetHasherTest, ACountEqualsAsManyCopiesInAnyOrder) {
  const MultisetHasher hasher(ByteReader(draw_multiset_key(1)), 1);
  std::mt19937_64 random(1);
  std::vector<MultisetElement> counted;
  std::vector<MultisetElement> copies;
  for (StateCount count = 0; count < 40; ++count) {
    const MultisetElement element{kNoState - count, UINT32_MAX, {{random(), UINT64_MAX, random()}}};
    copies.insert(copies.end(), count, element);
    counted.emplace_back(element).count = count;
  }
  std::ranges::shuffle(copies, random);
  MultisetBuilder builder(hasher);
  for (const MultisetElement& element : copies) builder.add_element(element);
  const MultisetHash hash = builder.take_hash();
  EXPECT_EQ(hash, hasher.hash_elements(counted));
  EXPECT_EQ(hash.size, copies.size());
}

TEST(MultisetHasherTest, RowsAndPairsAreElementsOfRoundZero) {
  const MultisetHasher hasher(ByteReader(draw_multiset_key(1)), 1);
  const std::array<StateId, 2> states{kNoState - 1, 5};
  const std::array<StateId, 2> values{7, kNoState};
  const std::array contents{LinearHash{{UINT64_MAX, 1, 2}}, LinearHash{{3, UINT64_MAX, UINT64_MAX}}};
  MultisetHash hash;
  hasher.add_rows(states, contents, hash);
  hasher.add_pairs(states, values, hash);
  const std::vector<MultisetElement> elements{{states[0], 0, contents[0]},
                                              {states[1], 0, contents[1]},
                                              {states[0], 0, {{values[0]}}},
                                              {states[1], 0, {{values[1]}}}};
  EXPECT_EQ(hash, hasher.hash_elements(elements));
}

TEST(BlockHasherTest, HashesTheBlocksOfBothRoundsInAnyOrder) {
  run_on_instruction_sets([] {
    std::mt19937 random(1);
    for (int iteration = 0; iteration < 60; ++iteration) {
      const DenseRows rows = generate_automaton(random, 150).rows;
      // Later rounds share their caches.
      const std::uint32_t step = iteration % 2 == 0 ? 1 : 7;
      const AncestorForest forest = generate_tree(random, rows.get_row_count(), step);
      const MultisetHasher multiset(ByteReader(draw_multiset_key(rows.symbol_count)), rows.symbol_count);
      const auto hash_blocks = [&](std::size_t row, Birth birth) {
        std::vector<StateId> blocks;
        for (const StateId target : rows.get_row(row))
          blocks.push_back(forest.nodes[forest.find_ancestor(narrow_cast(target), birth)].block);
        return hash_targets(multiset.get_linear_hasher(), blocks);
      };
      std::vector<NodeHandle> targets(rows.targets.begin(), rows.targets.end());
      targets.resize(targets.size() + kRowPadding, random());
      const RowWindow<NodeHandle> window{{}, {}, rows.symbol_count, targets.data(), rows.symbol_count};
      BlockHasher hasher(forest, multiset.get_linear_hasher());
      for (std::uint32_t index = 0; index < 8 * rows.get_row_count();) {
        std::vector<BlockQuery> queries(
            std::min<std::size_t>(random() % 40, 8 * rows.get_row_count() - index));
        for (BlockQuery& query : queries) query = {index++ / 8, narrow_cast(1 + random() % (30 * step))};
        Buffer<BlockHashes> results;
        hasher.hash_blocks(window, queries, results);
        for (const BlockHashes* hashes = results.data(); const auto [row, round] : queries) {
          ASSERT_EQ(hashes->earlier, hash_blocks(row, get_birth(round) - 2));
          ASSERT_EQ(hashes++->later, hash_blocks(row, get_birth(round) - 1));
        }
      }
    }
  });
}

TEST(DistinctKeysTest, ComparesWholeKeysIfFingerprintsCollide) {
  MemoryStore store(/*is_remote=*/true);
  const Placement placement({1, 1, 0}, 3);
  run_in_process(3, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    for (const bool is_repeated : {false, true}) {
      std::vector<SegmentRef> segments;
      DistinctKeys keys(shard, segments, SIZE_MAX);
      keys.add_key({.lo = 7, .hi = shard.rank});
      if (is_repeated && shard.rank == 2) keys.add_key({.lo = 7, .hi = 1});
      EXPECT_EQ(is_true_on_any_rank(communicator, keys.has_duplicate(/*total_count=*/3000)), is_repeated);
    }
  });
}

TEST(DistinctKeysTest, FindsOneRepetitionAmongRandomKeysInMemoryOrInScratchFiles) {
  constexpr std::size_t kKeyCount = 6000;
  const Placement placement({1 << 15, 1, 0}, 3);
  const TemporaryDirectory directory;
  std::atomic<int> file_count = 0;
  ScratchSpace space(directory.get_path(), {.report_new_file = [&](auto, const auto&) { ++file_count; }});
  for (const bool is_remote : {false, true}) {
    MemoryStore store(is_remote);
    run_in_process(3, [&](Communicator& communicator) {
      Shard shard(communicator, store, placement, {.shares_memory = !is_remote});
      shard.memory.scratch_space = &space;
      for (std::uint64_t trial = 0; trial < 48; ++trial) {
        std::mt19937_64 random(shard.rank);
        std::vector<SegmentRef> segments;
        DistinctKeys keys(shard, segments, /*max_memory_bytes=*/trial / 2 % 4 * kKeyCount * 8);
        const DistinctKeys::Key repeated{.lo = mix_bits(~trial), .hi = mix_bits(trial)};
        if (shard.rank == 0) keys.add_key(repeated);
        for (std::size_t index = 0; index < kKeyCount; ++index) keys.add_key({random(), random()});
        if (trial % 2 == 1 && shard.rank == trial % 3) keys.add_key(repeated);
        EXPECT_EQ(is_true_on_any_rank(communicator, keys.has_duplicate(3 * kKeyCount, 1 + trial % 5)),
                  trial % 2 == 1);
      }
    });
  }
  EXPECT_GT(file_count, 0);
}

}  // namespace
}  // namespace dfamin::verify
