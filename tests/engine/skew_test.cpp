// Inputs that would direct the records of all ranks to one of them.
#include <gtest/gtest.h>

#include <numeric>

#include "collective/in_process.h"
#include "refine/rounds/round_log.h"
#include "refine/rounds/rounds.h"
#include "refine/split/splitter.h"
#include "tests/engine/faulty_communicator.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

constexpr Rank kRankCount = 16;
constexpr StateId kStateCount = 1U << 16;

struct NullSink final : ProgressSink {
  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {}
};

/// The label is the lowest bit of the state, and the only symbol rotates its bits.
Automaton make_shift_register() {
  Automaton automaton{{kStateCount, 1, 0}, {1}};
  for (StateId state = 0; state < kStateCount; ++state) {
    automaton.rows.labels.push_back(state % 2);
    automaton.rows.targets.push_back(state / 2 + state % 2 * (kStateCount / 2));
  }
  return automaton;
}

/// Calls `run_rank(context, communicator)` on each rank of the shift register.
void run_on_ranks(const RefineOptions& options, auto run_rank) {
  const Automaton input = make_shift_register();
  MemoryStore store;
  RandomEngine random(1);
  const Dataset dataset = store_in_random_pieces(store, input, random);
  const Placement placement(input.shape, kRankCount);
  run_in_process(kRankCount, [&](Communicator& inner) {
    FaultyCommunicator communicator(inner, {});
    const Shard shard(communicator, store, placement);
    InputRows rows;
    rows.load_chunks(shard, shard.rank == 0 ? dataset : Dataset());
    Checkpoint checkpoint;
    NullSink sink;
    run_rank(RefineContext{shard, options, rows, checkpoint, sink}, communicator);
  });
}

// Each round halves every block, and all keys of a round have one fingerprint.
TEST(Skew, SpreadsTheEqualFingerprintsOfDifferentBlocks) {
  const RefineOptions options{
      .jump_mode = JumpMode::kOff, .heavy_block_size = 2, .spread_key_count = 1, .narrow_state_count = 0};
  std::vector<std::uint64_t> received_bytes(kRankCount);
  run_on_ranks(options, [&](const RefineContext& context, const FaultyCommunicator& communicator) {
    Bitmap is_reachable(context.shard.local_state_count);
    for (std::size_t index = 0; index < context.shard.local_state_count; ++index) is_reachable.set_bit(index);
    std::vector<EdgeIndex> indexes;
    CertificateRecorder recorder(context);
    SweepStructures structures(context);
    run_rounds(context, is_reachable, structures, indexes, recorder);
    EXPECT_EQ(context.checkpoint.progress.block_count, kStateCount);
    received_bytes[context.shard.rank] = communicator.get_received_bytes();
  });
  EXPECT_LT(std::ranges::max(received_bytes),
            1.5 * std::reduce(received_bytes.begin(), received_bytes.end()) / kRankCount);
}

TEST(Skew, ReplaysALargeLogSegmentInBatches) {
  constexpr std::uint32_t kRoundCount = 16;
  const RefineOptions options{.batch_record_count = kStateCount / 2};
  run_on_ranks(options, [&](const RefineContext& base, const FaultyCommunicator& communicator) {
    Shard shard = base.shard;
    shard.profile.is_resumable = true;
    const RefineContext context{shard, options, base.input, base.checkpoint, base.sink};
    RoundLog log(context);
    for (StateId index = 0; shard.rank == 0 && index < kRoundCount * kStateCount; ++index)
      log.append_updates(std::array{
          BlockMemberUpdate{index % kStateCount, BlockId(1 + index / kStateCount), SizeClass::kHeavy}});
    log.finish_rounds(std::uint64_t{kRoundCount} * kStateCount);
    log.flush_rounds();

    Partition partition(shard.local_state_count, StateBlock{.block = kRootBlock});
    const std::uint64_t old_count = communicator.get_operation_count();
    CertificateRecorder recorder(context);
    replay_log(context, partition, recorder);
    EXPECT_GE(communicator.get_operation_count() - old_count,
              kRoundCount * kStateCount / options.batch_record_count);
    EXPECT_EQ(std::ranges::count(partition, BlockId(kRoundCount), &StateBlock::block), partition.size());
  });
}

/// Returns the messages of each slice for `pages` of keys.
std::vector<Outbox<Key>> route_keys(const Shard& shard, KeyRouting routing, std::vector<Buffer<Key>> pages) {
  const RefineOptions options;
  BlockTable block_table(shard, /*needs_holders=*/false);
  KeyGrouper grouper;
  SpillStore store(shard.memory);
  std::vector<KeyPage> stored_pages;
  stored_pages.reserve(pages.size());
  for (Buffer<Key>& page : pages) stored_pages.push_back({store.store_values(std::move(page))});
  KeyRoutes routes({shard, options, block_table, grouper, store}, routing, stored_pages,
                   /*frees_keys=*/true);
  EXPECT_EQ(stored_pages[0].keys.take_values().capacity(), 0);
  std::vector<Outbox<Key>> slices;
  for (std::uint32_t slice = 0; slice < routing.slice_count; ++slice)
    slices.push_back(routes.take_slice(slice));
  return slices;
}

TEST(Skew, SpreadsAnyHugeBlockByTheSharesOfTheRanks) {
  const Placement placement({kStateCount, 1, 0}, std::array<Rank, 2>{0, 1}, {kFullShare, 1});
  MemoryStore store;
  run_in_process(2, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    for (std::uint32_t order = 0; order < 8; ++order) {
      std::vector<Buffer<Key>> pages(1);
      for (StateId index = 0; index < kStateCount; ++index)
        pages[0].push_back({order, {static_cast<std::uint32_t>(mix_bits(index)), 0}, 1, 1});
      EXPECT_LT(route_keys(shard, {.is_spread = true}, std::move(pages))[0][1].size(),
                kStateCount / kFullShare)
          << "order " << order;
    }
  });
}

TEST(Skew, SlicesDivideManyBlocksAndOneHugeBlockEvenly) {
  constexpr std::uint32_t kSliceCount = 5;
  const Placement placement({kMaxStateCount, 1, 0}, kRankCount);
  const BlockLayout layout(kMaxStateCount, placement.get_shares());
  MemoryStore store;
  run_in_process(kRankCount, [&](Communicator& communicator) {
    if (communicator.get_rank() != 0) return;  // The block table of a rank takes a GiB of address space.
    const Shard shard(communicator, store, placement);
    for (const bool is_huge : {false, true}) {
      RandomEngine random(1);
      std::vector<Buffer<Key>> pages(2, Buffer<Key>(kStateCount / 2));
      for (Buffer<Key>& page : pages) {
        for (Key& key : page) {
          const auto word = static_cast<std::uint32_t>(random());
          key = is_huge ? Key{7, {word, 0}, 1, 1} : Key{layout.get_sort_key(BlockId(word / 4)), {}, 0, 1};
        }
      }
      constexpr double kMeanKeyCount = 1.0 * kStateCount / kSliceCount / kRankCount;
      for (const Outbox<Key>& slice : route_keys(shard, {is_huge, kSliceCount}, std::move(pages))) {
        for (const Buffer<Key>& message : slice)
          EXPECT_NEAR(message.size(), kMeanKeyCount, kMeanKeyCount / 4);
      }
    }
  });
}

}  // namespace
}  // namespace dfamin
