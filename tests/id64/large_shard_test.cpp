// One rank of a job with far over 2^32 states. These overflows cause no warning of a compiler.
#include <gmock/gmock.h>

#include "base/memory_store.h"
#include "collective/handler_table.h"
#include "engine/resources.h"
#include "refine/block_layout.h"
#include "refine/index/edge_index.h"
#include "refine/split/numbering.h"
#include "rows/row_codec.h"
#include "rows/row_set.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

constexpr StateCount kStateCount = StateCount{1} << 34;

/// Rank 0 of kMaxRankCount, of which no other sends anything.
class LoneCommunicator final : public Communicator {
 public:
  Rank get_rank() const override { return 0; }
  Rank get_rank_count() const override { return kMaxRankCount; }
  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t /*word_count*/,
                                     const ExchangeOptions& options) override {
    std::fill(messages.begin() + 1, messages.end(), Bytes());
    Delivery<std::byte> delivery{std::move(messages), std::vector<Summary>(kMaxRankCount)};
    delivery.summaries[0] = options.summary;
    return delivery;
  }
  std::vector<Bytes> gather_bytes(Bytes message) override { return {std::move(message)}; }
  Bytes broadcast_bytes(Bytes message) override { return message; }
  bool has_shared_memory() const override { return false; }
  void visit_shared_memory(ByteSpan /*memory*/, SharedMemoryVisitor /*visit*/) override { FAIL(); }
  HandlerTable& get_handlers() override { return handlers_; }
  std::optional<std::vector<Bytes>> call_ranks(ServiceId /*service*/,
                                               std::vector<Bytes> /*requests*/) override {
    return std::nullopt;
  }

 private:
  HandlerTable handlers_;
};

class LargeShardTest : public testing::Test {
 public:
  LoneCommunicator communicator;
  MemoryStore store;
  const Placement placement{{kStateCount, 1}, kMaxRankCount};
  Shard shard{communicator, store, placement, {.shares_memory = true}};
};

TEST_F(LargeShardTest, ChunksSpanAllStates) {
  EXPECT_FALSE(shard.profile.shares_memory);
  EXPECT_NEAR(1.0 * shard.local_state_count * kMaxRankCount / kStateCount, 1, 0.25);
  EXPECT_GT(shard.chunks.back().first_state, kStateCount / 8 * 7);
  for (const Chunk& chunk : shard.chunks) {
    const StateLocation location = placement.locate_state(chunk.first_state + 1);
    EXPECT_EQ(location.rank, 0);
    EXPECT_EQ(shard.get_state(location.index), chunk.first_state + 1);
  }
  const std::vector<ChunkBatch> batches = plan_batches(shard, /*first_chunk=*/0, /*chunks_per_rank=*/16);
  EXPECT_EQ(batches.back().owned_chunks.data() + batches.back().owned_chunks.size(),
            shard.chunks.data() + shard.chunks.size());
}

TEST(LargePlacementTest, RefusesARankWithOver32BitsOfStates) {
  EXPECT_THROW(Placement({kStateCount, 1}, 3), std::length_error);
}

/// Half of the targets are in the last partition, which a rank without memory sorts on disk.
StateId get_target(StateId state) {
  return kStateCount - 1 - mix_bits(state) % (state % 2 == 0 ? kStateCount : 1 << 22);
}

class LargeEdgeIndexTest : public LargeShardTest, public testing::WithParamInterface<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(MemoryBudgets, LargeEdgeIndexTest, testing::Values(1, UINT64_MAX));

TEST_P(LargeEdgeIndexTest, FindsEachSource) {
  const TemporaryDirectory directory;
  ScratchSpace space(directory.get_path() / "scratch");
  shard.memory = {GetParam(), &space};
  SegmentBuilder builder;
  for (const Chunk& chunk : shard.chunks) {
    DenseRows rows{1, Buffer<Label>(chunk.state_count, 0), list_states(chunk.first_state, chunk.state_count)};
    std::ranges::transform(rows.targets, rows.targets.begin(), get_target);
    PackedRows packed;
    pack_rows(rows, packed);
    builder.add_piece(chunk.first_state, chunk.state_count, encode_rows(packed, /*compress=*/true));
  }
  Dataset dataset{builder.get_extent()};
  dataset[0].segment = store.put_segment(builder.take_segment(), Retention::kInput).get();
  InputRows input;
  input.load_chunks(shard, dataset);
  std::vector<EdgeIndex> indexes;
  update_edge_indexes(shard, input, indexes);
  build_edge_entries(shard, input, indexes);

  const EdgeIndex& edges = indexes.at(0);
  EXPECT_LE(edges.get_partition_count(), 1024);
  EXPECT_LT(edges.get_memory_bytes(), (GetParam() == 1 ? 1 : 10) * shard.local_state_count);
  std::size_t source_count = 0;
  const auto check_run = [&](StateId target, EdgeIndex::Run run) {
    for (std::uint32_t position = run.first; position < run.end; ++position, ++source_count)
      ASSERT_EQ(get_target(edges.get_state(position)), target);
  };
  edges.for_each_run(0, kStateCount, check_run);
  EXPECT_EQ(std::exchange(source_count, 0), shard.local_state_count);

  Buffer<Change> targets;
  for (const Chunk& chunk : shard.chunks) {
    targets.push_back({get_target(chunk.first_state), kRootBlock});
    targets.push_back({get_target(chunk.first_state) ^ StateId{1} << 32, kRootBlock});
  }
  edges.for_each_run<Change>(targets,
                             [&](Change target, EdgeIndex::Run run) { check_run(target.state, run); });
  EXPECT_GE(source_count, shard.chunks.size());
}

TEST(LargeIndexPartitionTest, DirectoryTakesTheTargetBitsThatAnEntryCannotHold) {
  constexpr unsigned kTargetBits = 31;
  const RunFormat format(/*position_bits=*/25, /*set_bits=*/15);
  const auto get_run_target = [](std::uint32_t position) { return mix_bits(position) >> (64 - kTargetBits); };
  Buffer<RunKey> keys;
  for (std::uint32_t position = 0; position < 100; ++position)
    keys.push_back(IndexPartition::make_sort_key(get_run_target(position), kTargetBits,
                                                 format.pack_run(position, 1, format.set_mask)));
  Buffer<RunKey> buffer;
  const IndexPartition partition({.pages = {keys}}, {format, kTargetBits, SIZE_MAX, 12}, buffer);
  ScratchWindow window;
  std::size_t count = 0;
  partition.visit_targets(0, StateId{1} << kTargetBits, window,
                          [&](EntryPointer entries, std::span<const StateId> targets) {
                            for (std::size_t index = 0; index < targets.size(); ++index, ++count) {
                              const IndexedRun run = format.get_run(entries + index);
                              EXPECT_EQ(targets[index], get_run_target(run.first));
                              EXPECT_EQ(run.symbol_set, format.set_mask);
                            }
                          });
  EXPECT_EQ(count, keys.size());
}

TEST(LargeBlockLayoutTest, GivesEachBlockItsOwnSlot) {
  const RankShares shares(std::vector<MemoryShare>(800, kFullShare));
  for (const StateCount state_count : {(StateCount{1} << 32) + 1, kStateCount, kMaxStateCount}) {
    const BlockLayout layout(state_count, shares);
    std::set<std::pair<Rank, std::uint32_t>> slots;
    std::set<StateId> blocks{0, state_count - 1};
    for (StateId block = 12345; block < state_count; block += StateId{1} << 31)
      blocks.insert({block, mix_bits(block) % state_count});
    for (const StateId block : blocks) {
      EXPECT_EQ(layout.get_block(layout.get_sort_key(BlockId(block))), block);
      // KeyGrouper relies on it.
      EXPECT_LT(layout.get_sort_key(BlockId(block)), kMaxStateCount);
      const StateLocation owner = layout.locate_block(BlockId(block));
      EXPECT_LT(owner.index, layout.get_slot_count(owner.rank));
      EXPECT_TRUE(slots.emplace(owner.rank, owner.index).second);
    }
  }
}

TEST(LargeNumberingTest, CountsBeyond32Bits) {
  constexpr StateCount kCount = StateCount{1} << 33;
  Numbering numbering{.heavy_block_size = 2, .new_block_count = kCount};
  NumberingDecision decision{};
  const Tally tally{
      .subblock_count = kCount, .touched_size = 5 * kCount, .largest_subblock_size = 3 * kCount};
  const Numbering::Outcome outcome = numbering.number_block(6 * kCount, {&tally, 1}, &decision);
  EXPECT_EQ(outcome.retained_size, 3 * kCount);
  EXPECT_EQ(outcome.remainder_size, kCount);
  EXPECT_EQ(outcome.remainder_assignment.get_block(), kCount);
  EXPECT_EQ(numbering.new_block_count, 2 * kCount);
  EXPECT_EQ(numbering.renumbered_size, 3 * kCount);
}

TEST(LargePolicyTest, ResultsAscendWithTheStateCount) {
  std::vector<std::uint64_t> memory_sizes;
  std::vector<std::uint64_t> storage_sizes;
  for (StateCount state_count = 1U << 30; state_count <= kMaxStateCount; state_count *= 2) {
    const ResourceEstimate estimate =
        estimate_resources({{state_count, 64}, 5 * state_count, 20 * state_count});
    memory_sizes.push_back(estimate.memory_bytes);
    storage_sizes.push_back(estimate.storage_bytes);
  }
  for (const std::vector<std::uint64_t>& sizes : {memory_sizes, storage_sizes})
    EXPECT_EQ(std::ranges::adjacent_find(sizes, std::greater_equal()), sizes.end());
}

}  // namespace
}  // namespace dfamin
