#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "tests/verify/naive_proof.h"
#include "verify/kernels/distinct_keys.h"
#include "verify/kernels/target_hashes.h"

namespace dfamin::verify {
namespace {

constexpr std::uint32_t kRoundCount = 12;

/// Returns a tree with long paths.
std::vector<AncestorNode> generate_tree(std::mt19937& random, StateId state_count) {
  std::vector<AncestorNode> nodes{{0, kRootBirth, 0}};
  for (StateId state = 1; state < state_count; ++state) {
    const StateId parent = state - 1 - random() % std::min<StateId>(state, 8);
    nodes.push_back(
        {state * 0x9E3779B1, std::max<Birth>(get_birth(0), nodes[parent].birth + 1 + random() % 2), parent});
  }
  return nodes;
}

std::vector<StateId> find_blocks(std::span<const AncestorNode> nodes, std::span<const StateId> targets,
                                 Birth max_birth) {
  std::vector<StateId> blocks;
  for (StateId state : targets) {
    while (nodes[state].birth > max_birth) state = nodes[state].parent_index;
    blocks.push_back(state);
  }
  return blocks;
}

/// Expects that the recorded pairs form a bijection between blocks and hashes.
template <typename Hash>
class BijectionChecker {
 public:
  void record_pair(const std::vector<StateId>& blocks, const Hash& hash) {
    EXPECT_EQ(hashes_.try_emplace(blocks, hash).first->second, hash);
    EXPECT_EQ(blocks_.try_emplace(hash, blocks).first->second, blocks);
  }

 private:
  std::map<std::vector<StateId>, Hash> hashes_;
  std::map<Hash, std::vector<StateId>> blocks_;
};

TEST(TargetHasherTest, HashesAreEqualExactlyIfBlocksAreEqualOnAllPaths) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 60; ++iteration) {
    const Automaton automaton = generate_automaton(random, 150);
    const std::vector<AncestorNode> nodes = generate_tree(random, automaton.shape.state_count);
    PackedRows rows;
    pack_rows(automaton.rows, rows);
    SubblockList subblocks{.offsets = {0}};
    for (std::uint32_t row = 0; row < nodes.size(); ++row) {
      // Most rows of odd iterations have only round 0, so their targets are not needed.
      const std::uint32_t round_count = iteration % 2 == 1 && random() % 4 != 0 ? 1 : kRoundCount;
      for (std::uint32_t round = 0; round < round_count; ++round)
        subblocks.list.push_back({row, round, 0, 0});
      subblocks.offsets.push_back(subblocks.list.size());
    }

    TargetHasher hasher(random(), rows.symbol_count);
    BijectionChecker<decltype(TargetHashes::common)> common;
    BijectionChecker<decltype(TargetHashes::distinguishing)> distinguishing;
    const auto record_hashes = [&](std::size_t max_mean_edge_count) {
      std::map<std::size_t, TargetHashes> hashes;
      const auto consume = [&](std::span<const HashedSubblock> hashed_subblocks) {
        for (const HashedSubblock& subblock : hashed_subblocks)
          EXPECT_TRUE(hashes.emplace(subblock.index, subblock.hashes).second);
      };
      hasher.hash_subblocks({rows, {nodes, rows.patch_targets}, subblocks}, consume, max_mean_edge_count);
      ASSERT_EQ(hashes.size(), subblocks.list.size());
      for (std::size_t subblock = 0; subblock < subblocks.list.size(); ++subblock) {
        const std::span<const StateId> targets = automaton.rows.get_row(subblocks.list[subblock].row);
        const Birth birth = get_birth(subblocks.list[subblock].round);
        common.record_pair(find_blocks(nodes, targets, birth - 2), hashes[subblock].common);
        distinguishing.record_pair(find_blocks(nodes, targets, birth - 1), hashes[subblock].distinguishing);
      }
    };
    record_hashes(kMaxSymbolCount);
    for (const std::int64_t instruction_set : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(instruction_set);
      record_hashes(0);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(BirthLimitsTest, NoRowQueriesATargetBelowItsLimit) {
  std::mt19937 random(2);
  for (int iteration = 0; iteration < 60; ++iteration) {
    PackedRows rows;
    pack_rows(generate_automaton(random, 60).rows, rows);
    SubblockList subblocks{.offsets = {0}};
    for (std::uint32_t row = 0; row < rows.get_row_count(); ++row) {
      subblocks.list.push_back({row, static_cast<std::uint32_t>(1 + random() % kRoundCount), 0, 0});
      subblocks.offsets.push_back(row + 1);
    }
    std::vector<Birth> limits(rows.patch_targets.size());
    spread_row_values(rows, find_birth_limits(rows, subblocks), limits);
    DenseRows limit_rows;
    unpack_rows(rows, limits, limit_rows);
    for (std::size_t row = 0; row < subblocks.list.size(); ++row)
      EXPECT_LE(std::ranges::max(limit_rows.get_row(row)), get_birth(subblocks.list[row].round) - 2);
  }
}

TEST(DistinctKeysTest, ComparesWholeKeysIfFingerprintsCollide) {
  MemoryStore store(/*is_remote=*/true);
  const Placement placement({1, 1, 0}, 3);
  run_in_process(3, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    std::vector<SegmentRef> segments;
    DistinctKeys keys(shard, segments, /*expected_count=*/0);
    keys.add_key({.lo = 7, .hi = shard.rank});
    EXPECT_FALSE(keys.has_duplicate(/*total_count=*/3000));
    if (shard.rank == 2) keys.add_key({.lo = 7, .hi = 1});
    EXPECT_TRUE(is_true_on_any_rank(communicator, keys.has_duplicate(/*total_count=*/3000)));
  });
}

TEST(DistinctKeysTest, FindsOneRepetitionAmongRandomKeys) {
  const Placement placement({1 << 15, 1, 0}, 3);
  for (const bool is_remote : {false, true}) {
    MemoryStore store(is_remote);
    run_in_process(3, [&](Communicator& communicator) {
      const Shard shard(communicator, store, placement, {.shares_memory = !is_remote});
      for (std::uint64_t prefix = 0; prefix < 32; ++prefix) {
        std::mt19937_64 random(shard.rank);
        std::vector<SegmentRef> segments;
        DistinctKeys keys(shard, segments, /*expected_count=*/0);
        const DistinctKeys::Key repeated{.lo = mix_bits(~prefix), .hi = mix_bits(prefix)};
        if (shard.rank == 0) keys.add_key(repeated);
        for (int index = 0; index < 1000; ++index) keys.add_key({random(), random()});
        EXPECT_FALSE(keys.has_duplicate(/*total_count=*/3000));
        if (shard.rank == prefix % 3) keys.add_key(repeated);
        EXPECT_TRUE(is_true_on_any_rank(
            communicator, keys.has_duplicate(/*total_count=*/3000, /*slice_count=*/1 + prefix % 5)));
      }
    });
  }
}

}  // namespace
}  // namespace dfamin::verify
