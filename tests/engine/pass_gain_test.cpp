#include "refine/hashing/pass_gain.h"

#include <gtest/gtest.h>

#include <numeric>

#include "collective/in_process.h"
#include "tests/engine/faulty_communicator.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

TEST(PassGain, DeliversEachSubblockOfAHugeBlockOnce) {
  constexpr Rank kRankCount = 16;
  constexpr StateId kStateCount = 1U << 17;
  constexpr StateId kWordCount = 4096;
  constexpr std::uint64_t kSampleSpacing = 64;
  constexpr std::uint64_t kSubblockBytes = 20;
  // Each state has a loop, and so the in-degree 1.
  Automaton input{{kStateCount, 1, 0}, {1, Buffer<Label>(kStateCount, 0), Buffer<StateId>(kStateCount)}};
  std::iota(input.rows.targets.begin(), input.rows.targets.end(), 0);
  MemoryStore store;
  RandomEngine random(1);
  const Dataset dataset = store_in_random_pieces(store, input, random);
  const Placement placement(input.shape, kRankCount);
  run_in_process(kRankCount, [&](Communicator& inner) {
    FaultyCommunicator communicator(inner, {});
    const Shard shard(communicator, store, placement);
    InputRows rows;
    rows.load_chunks(shard, shard.rank == 0 ? dataset : Dataset());
    std::vector<EdgeIndex> indexes;
    update_edge_indexes(shard, rows, indexes);
    indexes[0].build_entries(shard, rows);
    const Subscriptions subscriptions(shard, indexes, kStateCount);
    Buffer<TraceWord> words(shard.local_state_count);
    for (LocalIndex index{}; index < words.size(); ++index)
      words[index] = shard.get_state(index) % kWordCount;

    const std::uint64_t old_bytes = communicator.get_received_bytes();
    EXPECT_EQ(estimate_pass_gain(shard, subscriptions, Buffer<std::uint64_t>(words.size(), 0), words),
              kSampleSpacing * (kStateCount - kStateCount / kWordCount));
    EXPECT_LT(communicator.get_received_bytes() - old_bytes, 3 * kSubblockBytes * kWordCount);
  });
}

}  // namespace
}  // namespace dfamin
