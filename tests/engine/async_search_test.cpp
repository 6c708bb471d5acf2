#include "refine/reachability/async_search.h"

#include <gtest/gtest.h>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "tests/engine/faulty_communicator.h"
#include "tests/engine/simulated_job.h"
#include "tests/support/moore.h"
#include "tests/support/test_groups.h"
#include "tests/support/wait_until.h"

namespace dfamin {
namespace {

class NullSink final : public ProgressSink {
  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {}
};

/// Searches a random path through all states that rank 0 does not own, on three loopback nodes.
class AsyncSearchTest : public testing::Test {
 protected:
  static constexpr Shape kShape{4096, 1, 0};
  static constexpr Rank kRankCount = 5;

  AsyncSearchTest() {
    RandomEngine random(1);
    for (StateId state = 0; state < kShape.state_count; ++state) {
      if (placement.locate_state(state).rank != 0) path.push_back(state);
    }
    std::shuffle(path.begin(), path.end(), random);
    Automaton input{kShape,
                    {1, Buffer<Label>(kShape.state_count, 0), Buffer<StateId>(kShape.state_count, path[0])}};
    for (std::size_t index = 1; index < path.size(); ++index)
      input.rows.targets[path[index - 1]] = path[index];
    dataset = store_in_random_pieces(store, input, random);
  }

  /// Expects that the whole path is visited, in order of depth.
  void search_path(unsigned datagram_fault_percent, const std::function<void()>& on_wave) {
    std::vector<std::uint32_t> depths(kShape.state_count);
    TestGroups(3).run_group(/*epoch=*/1, {{0, 1}, {1, 2}, {2, 2}}, {}, [&](Communicator& inner) {
      FaultyCommunicator communicator(inner, {.seed = inner.get_rank(),
                                              .datagram_fault_percent = datagram_fault_percent,
                                              .received_datagram_count = &received_count});
      const Shard shard(communicator, store, placement);
      const SearchState state = search_shard(shard, on_wave);
      for (const LocalIndex index : state.queue) depths[shard.get_state(index)] = state.depths[index];
      EXPECT_EQ(all_reduce_value(communicator, state.queue.size()), path.size());
    });
    for (std::size_t index = 1; index < path.size(); ++index)
      ASSERT_LT(depths[path[index - 1]], depths[path[index]]);
  }

  SearchState search_shard(const Shard& shard, const std::function<void()>& on_wave) {
    InputRows rows;
    rows.load_chunks(shard, shard.rank == 0 ? dataset : Dataset());
    const RefineOptions options;
    Checkpoint checkpoint;
    NullSink sink;
    const RefineContext context{shard, options, rows, checkpoint, sink};
    SearchState state(shard.local_state_count);
    const StateLocation start = placement.locate_state(path[0]);
    if (start.rank == shard.rank) state.visit_state(start.index, 0);
    LocalSearch search(context, state);
    search_asynchronously(search, UINT64_MAX, [&] {
      on_wave();
      return false;
    });
    return state;
  }

  const Placement placement{kShape, kRankCount};
  std::vector<StateId> path;
  MemoryStore store{/*is_remote=*/false};
  Dataset dataset;
  std::atomic<std::uint64_t> received_count = 0;
};

TEST_F(AsyncSearchTest, AdvancesManyLevelsWhileWaveIsBlocked) {
  search_path(0, [&] { EXPECT_TRUE(wait_until([&] { return received_count >= 64; })); });
}

// The fault detector recognizes a broken link by a receiver that gets no bytes.
TEST_F(AsyncSearchTest, StopsSendingWhileWaveIsBlocked) {
  bool is_first_wave = true;
  search_path(0, [&] {
    if (!std::exchange(is_first_wave, false)) return;
    for (std::uint64_t old_count = UINT64_MAX; std::exchange(old_count, received_count) != received_count;)
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    EXPECT_LE(received_count, 64 * kRankCount);
  });
}

TEST_F(AsyncSearchTest, FinishesIfEveryDatagramIsLostOrDelayed) {
  search_path(50, [] {});
}

TEST(AsyncSearchProperty, AgreesWithMooreUnderDatagramFaultsAndCrashes) {
  std::uint64_t resumed_search_count = 0;
  std::uint64_t received_datagram_count = 0;
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomEngine random(seed);
    const Automaton input =
        seed % 3 == 0 ? make_scrambled_cycles(random, 300) : make_deep_automaton(random, 200);
    SimulatedJob job(input, 2 + random() % 6, random());
    for (std::uint64_t limit = 60; !job.run_epoch({}, limit + random() % limit); limit += limit / 2) {
      resumed_search_count += job.get_checkpoint().progress.phase == Phase::kReachability;
      job.change_membership();
    }
    const MooreResult expected = minimize_with_moore(input);
    EXPECT_TRUE(job.load_output() == expected.output);
    EXPECT_EQ(job.load_state_map(), expected.state_map);
    received_datagram_count += job.get_received_datagram_count();
  }
  EXPECT_GT(resumed_search_count, 0);
  EXPECT_GT(received_datagram_count, 0);
}

}  // namespace
}  // namespace dfamin
