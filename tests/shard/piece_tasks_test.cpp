#include "shard/piece_tasks.h"

#include <gmock/gmock.h>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "shard/task_queue.h"
#include "tests/support/wait_until.h"

namespace dfamin {
namespace {

constexpr Rank kRankCount = 3;
constexpr StateId kTasksPerRank = 40;

Bytes encode_state(StateId state) { return Bytes(std::as_bytes(std::span(&state, 1))); }

/// The stored piece, the loaded piece and the column of each task all hold its first state.
std::vector<PieceTask> make_tasks(SegmentStore& store, Rank rank) {
  std::vector<PieceTask> tasks;
  for (StateId state = rank * kTasksPerRank; tasks.size() < kTasksPerRank; ++state) {
    const SegmentRef segment = store.put_segment(encode_state(state), Retention::kInput).get();
    const SharedBytes bytes = share_bytes(encode_state(state));
    tasks.push_back(
        {state, {{.location = {state, 1, {segment, 0, segment.size}}}, {.encoded = bytes}}, {{bytes}}});
  }
  return tasks;
}

void check_piece(const PieceTask& task, std::size_t /*index*/, ByteSpan encoded, PackedRows& /*rows*/) {
  EXPECT_EQ(Bytes(encoded), encode_state(task.first_state));
  EXPECT_EQ(task.get_column<StateId>(0)[0], task.first_state);
}

/// Collective. Rank 0 gets a third of the speed of the others.
void mark_first_rank_slow(const Shard& shard) {
  shard.rank_speeds->update_speeds(shard.communicator,
                                   {.processor = std::chrono::seconds(shard.rank == 0 ? 3 : 1)});
}

TEST(PieceTasksTest, OtherRanksTakeTheTasksOfABlockedRank) {
  for (const bool is_remote : {false, true}) {
    MemoryStore store(is_remote);
    const Placement placement({kRankCount * kTasksPerRank, 1, 0}, kRankCount);
    std::array<std::atomic<int>, kRankCount * kTasksPerRank> run_counts{};
    std::atomic<StateId> stolen_count = 0;
    run_in_process(kRankCount, [&](Communicator& communicator) {
      const Shard shard(communicator, store, placement, {.shares_memory = !is_remote});
      const auto process_batch = [&](std::span<const PieceTask> tasks) {
        EXPECT_TRUE(std::ranges::is_sorted(tasks, {}, &PieceTask::first_state));
        for (const PieceTask& task : tasks) {
          ++run_counts[task.first_state];
          if (shard.rank != 0 && task.first_state < kTasksPerRank) ++stolen_count;
        }
        EXPECT_TRUE(wait_until(
            [&] { return shard.rank == 0 ? stolen_count >= kTasksPerRank / 3 : run_counts[0] != 0; }));
      };
      run_piece_tasks(shard, make_tasks(store, shard.rank),
                      {.decode_piece = check_piece,
                       .process_batch = process_batch,
                       .max_batch_patch_count = 1000,
                       .min_batch_count = 2});
    });
    for (const std::atomic<int>& count : run_counts) EXPECT_EQ(count, 1);
  }
}

TEST(PieceTasksTest, SlowRankSendsTasksWhileOthersProcessTheirOwn) {
  MemoryStore store(/*is_remote=*/true);
  const Placement placement({kRankCount * kTasksPerRank, 1, 0}, kRankCount);
  std::array<std::atomic<int>, kRankCount * kTasksPerRank> run_counts{};
  static std::atomic<StateId> sent_count;
  sent_count = 0;
  run_in_process(kRankCount, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    mark_first_rank_slow(shard);
    std::vector<std::size_t> batch_sizes;
    const auto process_batch = [&](std::span<const PieceTask> tasks) {
      for (const PieceTask& task : tasks) ++run_counts[task.first_state];
      batch_sizes.push_back(std::ranges::count(tasks, false, &PieceTask::is_stolen));
      // A theft is an eighth of two thirds of the tasks.
      EXPECT_TRUE(wait_until([&] {
        return sent_count >= 4 * (kRankCount - 1) && run_counts[0] != 0 && run_counts[kTasksPerRank] != 0 &&
               run_counts.back() != 0;
      }));
    };
    run_piece_tasks(shard, make_tasks(store, shard.rank),
                    {check_piece, process_batch, 1000, [](PieceTask&) { ++sent_count; }});
    EXPECT_EQ(batch_sizes.at(0), shard.rank == 0 ? kTasksPerRank / 3 + 1 : kTasksPerRank);
  });
  for (const std::atomic<int>& count : run_counts) EXPECT_EQ(count, 1);
}

TEST(PieceTasksTest, TasksOfASlowRankJoinTheLastBatchOfTheirThief) {
  MemoryStore store(/*is_remote=*/true);
  const Placement placement({kRankCount * kTasksPerRank, 1, 0}, kRankCount);
  static std::atomic<Rank> ended_theft_count;
  ended_theft_count = 0;
  // In one process, the thread of an early theft runs the victim's handler.
  const auto watch_theft = [](PieceTask&) {
    thread_local const std::shared_ptr<void> watcher(nullptr, [](void*) { ++ended_theft_count; });
  };
  std::atomic<Rank> last_batch_count = 0;
  run_in_process(kRankCount, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    mark_first_rank_slow(shard);
    std::vector<std::size_t> batch_sizes;
    const auto process_batch = [&](std::span<const PieceTask> tasks) {
      EXPECT_TRUE(std::ranges::is_sorted(tasks, {}, &PieceTask::first_state));
      batch_sizes.push_back(tasks.size());
      const bool is_first = shard.rank != 0 && batch_sizes.size() == 1;
      if (shard.rank != 0 && batch_sizes.size() == 2) ++last_batch_count;
      EXPECT_TRUE(
          wait_until([&] { return (is_first ? ended_theft_count : last_batch_count) >= kRankCount - 1; }));
    };
    run_piece_tasks(shard, make_tasks(store, shard.rank),
                    {check_piece, process_batch, 1000, watch_theft, /*min_batch_count=*/2});
    if (shard.rank != 0) {
      EXPECT_EQ(batch_sizes.at(1), kTasksPerRank / 2 + 4);
    }
  });
}

TEST(RankSpeedsTest, EitherClockRevealsASlowRank) {
  using std::chrono::seconds;
  constexpr std::array<int, 7> kWallSeconds{10, 10, 10, 12, 20, 10, 100};
  constexpr std::array<int, 7> kProcessorSeconds{4, 4, 4, 5, 4, 8, 4};
  run_in_process(kWallSeconds.size(), [&](Communicator& communicator) {
    const Rank rank = communicator.get_rank();
    RankSpeeds speeds;
    speeds.update_speeds(communicator, {seconds(kWallSeconds[rank]), seconds(kProcessorSeconds[rank])});
    constexpr std::array<double, 7> kExpectedSpeeds{1, 1, 1, 1, 0.5, 0.5, 0.25};
    for (Rank other = 0; other < kExpectedSpeeds.size(); ++other)
      EXPECT_NEAR(speeds.get_speed(other), kExpectedSpeeds[other], 0.001);
  });
}

TEST(TaskQueueTest, RepeatedRequestStealsNoFurtherTask) {
  run_in_process(1, [](Communicator& communicator) {
    MemoryStore store;
    const TaskProcessor processor{.max_batch_patch_count = 1 << 20};
    TaskQueue queue(communicator, processor, make_tasks(store, 0), /*theft_task_count=*/10);
    const auto send_request = [&](std::uint32_t sequence) {
      const std::array<std::uint32_t, 2> request{/*thief=*/1, sequence};
      return communicator.get_handlers().call_handler(/*service=*/0, std::as_bytes(std::span(request)));
    };
    const std::optional<Bytes> first_reply = send_request(1);
    EXPECT_EQ(send_request(1), first_reply);
    EXPECT_EQ(queue.get_task_count(), 30);
    EXPECT_NE(send_request(2), first_reply);
    send_request(1);
    EXPECT_EQ(queue.get_task_count(), 20);
  });
}

}  // namespace
}  // namespace dfamin
