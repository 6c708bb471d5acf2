#include <gmock/gmock.h>

#include <random>

#include "job/worker/committer.h"
#include "tests/job/simulated_queue.h"
#include "tests/job/test_view.h"

namespace dfamin {
namespace {

using testing::HasSubstr;
using Workload = SimulatedQueue::Workload;

Workload make_small_job(std::int32_t priority = 0, double seconds = 0.5) {
  return {{.shape = {1000, 64}, .memory_bytes = 1 << 20, .priority = priority}, seconds};
}

/// It takes all nodes, and fits one.
Workload make_large_job(double node_seconds = 1e6, std::int32_t priority = 0) {
  return {{.shape = {2'000'000'000, 64}, .memory_bytes = kGibibyte, .priority = priority}, node_seconds, 3};
}

Workload make_fixed_job(std::uint32_t worker_count, double node_seconds = 1e6, std::int32_t priority = 0) {
  Workload job = make_large_job(node_seconds, priority);
  job.specification.requested_worker_count = worker_count;
  return job;
}

TEST(SharingTest, SmallJobStartsBesideALargeOneFromEightNodesOn) {
  for (const auto& [node_count, reserved_count] : {std::pair(7, 0), {8, 1}, {199, 1}, {400, 4}}) {
    SimulatedQueue queue(make_view(node_count));
    const std::string large = queue.submit_job(make_large_job());
    queue.run_step();
    EXPECT_EQ(queue.count_workers(large), node_count - reserved_count);
    queue.submit_job(make_large_job());
    const std::string small = queue.submit_job(make_small_job());
    queue.run_step();
    EXPECT_EQ(queue.count_workers(small), reserved_count > 0);
    EXPECT_EQ(queue.get_record(large).recovery_count, 0);
  }
}

TEST(SharingTest, JobTakesTheReserveForItsMemoryOrItsRequestedWorkers) {
  const ClusterView view = make_view(8);
  const std::uint64_t cluster_bytes = get_usable_memory(view, view.get_healthy_node_ids());
  const auto count_workers = [&](std::uint32_t requested_count, std::uint64_t bytes,
                                 std::uint64_t ample_bytes) {
    Workload job = make_fixed_job(requested_count);
    job.specification.memory_bytes = bytes;
    job.specification.in_memory_bytes = ample_bytes;
    SimulatedQueue queue(view);
    const std::string name = queue.submit_job(job);
    queue.run_step();
    return queue.count_workers(name);
  };
  EXPECT_EQ(count_workers(8, 1, 1), 8);
  EXPECT_EQ(count_workers(0, cluster_bytes, cluster_bytes), 8);
  EXPECT_EQ(count_workers(0, 1, cluster_bytes), 8);
  EXPECT_EQ(count_workers(0, 1, 2 * cluster_bytes), 7);
}

TEST(SharingTest, LaterJobYieldsTheNodesThatABlockedOneAwaits) {
  SimulatedQueue queue(make_view(4));
  const std::string first = queue.submit_job(make_fixed_job(2, /*node_seconds=*/10));
  const std::string blocked = queue.submit_job(make_fixed_job(4));
  const std::string later = queue.submit_job(make_fixed_job(2));
  queue.run_for(5);
  EXPECT_EQ(queue.count_workers(blocked), 0);
  EXPECT_EQ(queue.count_workers(later), 2);
  while (!queue.has_ended(first)) queue.run_step();
  EXPECT_EQ(queue.count_workers(blocked), 4);
  EXPECT_THAT(queue.get_record(later).interruption, HasSubstr(blocked));
}

TEST(SharingTest, LargeJobAwaitsShortJobsAndLeavesTheReserveRunning) {
  SimulatedQueue queue(make_view(16));
  for (int index = 0; index < 4; ++index) queue.submit_job(make_small_job());
  const std::string large = queue.submit_job(make_large_job());
  std::vector<std::string> later_jobs(12);
  for (std::string& name : later_jobs) name = queue.submit_job(make_small_job(0, /*seconds=*/100));
  queue.run_for(1);
  EXPECT_EQ(queue.count_workers(large), 15);
  EXPECT_EQ(queue.count_workers(later_jobs[0]), 1);
  EXPECT_EQ(queue.get_record(later_jobs[0]).recovery_count, 0);
}

TEST(SharingTest, UrgentJobShrinksTheLastJobWhichGrowsAgain) {
  SimulatedQueue queue(make_view(6));
  const std::string first = queue.submit_job(make_fixed_job(2));
  const std::string last = queue.submit_job(make_fixed_job(4));
  queue.run_for(5);
  const std::string urgent = queue.submit_job(make_small_job(/*priority=*/1));
  queue.run_step();
  EXPECT_EQ(queue.count_workers(urgent), 1);
  EXPECT_EQ(queue.count_workers(last), 3);
  queue.run_for(15);  // A quarter of that is less than the 4 s to the first commit.
  EXPECT_EQ(queue.count_workers(last), 3);
  queue.run_for(2);
  EXPECT_EQ(queue.count_workers(last), 4);
  EXPECT_EQ(queue.get_record(first).recovery_count, 0);
}

TEST(SharingTest, JobGrowsOnlyByATenthOrMore) {
  SimulatedQueue queue(make_view(22));
  for (const NodeId node_id : {19, 20, 21}) queue.view.nodes[node_id].alive = false;
  const std::string name = queue.submit_job(make_large_job());
  queue.run_step();
  queue.view.nodes[19].alive = true;
  queue.run_for(100);
  EXPECT_EQ(queue.count_workers(name), 18);
  queue.view.nodes[20].alive = true;
  queue.run_for(2);
  EXPECT_EQ(queue.count_workers(name), 20);
}

TEST(SharingTest, JobsRunOneAtATimeIfTheDisksHoldOnlyOne) {
  SimulatedQueue queue(make_view(3));
  queue.free_disk_bytes = 3 * kGibibyte;
  Workload job = make_small_job(0, /*seconds=*/100);
  job.specification.storage_bytes = 2 * kGibibyte;
  const std::string first = queue.submit_job(job);
  const std::string second = queue.submit_job(job);
  queue.run_for(5);
  EXPECT_EQ(queue.count_workers(second), 0);
  queue.change_priority(second, 1);
  queue.run_step();
  EXPECT_EQ(queue.count_workers(first), 0);
  EXPECT_EQ(queue.count_workers(second), 1);
}

TEST(SharingTest, StreamOfUrgentJobsLeavesALargeJobAThirdOfTheTime) {
  SimulatedQueue queue(make_view(1));
  const std::string large = queue.submit_job(make_large_job());
  for (int index = 0; index < 150; ++index) {
    queue.run_for(2);
    queue.submit_job(make_small_job(/*priority=*/1));
    EXPECT_LT(queue.get_snapshot().jobs.size(), 12);
  }
  EXPECT_GT(queue.get_committed_seconds(large), 100);
}

TEST(SharingTest, OldJobsDelayAnUrgentOneByOneTimeSliceAtMost) {
  SimulatedQueue queue(make_view(1));
  for (int index = 0; index < 50; ++index) queue.submit_job(make_small_job(0, /*seconds=*/5));
  queue.submit_job(make_small_job(/*priority=*/1, /*seconds=*/30));
  queue.run_for(29);
  const std::string urgent = queue.submit_job(make_small_job(/*priority=*/1));
  queue.run_for(8);
  EXPECT_TRUE(queue.has_ended(urgent));
}

TEST(SharingTest, AllJobsTogetherCommitAtMostFiftyTimesASecond) {
  for (std::size_t job_count = 1; job_count <= 1000; ++job_count)
    EXPECT_LE(static_cast<double>(job_count) / get_min_commit_interval(job_count), 50.001);
}

/// Random jobs, priorities, faults and changes of the coordinator. SimulatedQueue checks each write.
class RandomQueueTest : public testing::TestWithParam<unsigned> {
 protected:
  RandomQueueTest() {
    for (auto& [node_id, node] : queue_.view.nodes) {
      if (GetParam() % 3 == 0) node.memory_limit_bytes >>= draw_number(3);
      if (GetParam() % 5 == 0) node.thread_count = 1 + draw_number(3);
    }
    if (GetParam() % 4 == 0) queue_.free_disk_bytes = 4 * kGibibyte;
  }

  unsigned draw_number(std::size_t end) { return generator_() % end; }

  Workload draw_workload() {
    const std::size_t node_count = queue_.view.nodes.size();
    Workload job = make_small_job(0, 0.25 * (1 + draw_number(12)));
    if (draw_number(3) == 0) {
      job = make_fixed_job(draw_number(2) * draw_number(node_count + 2), draw_number(8 * node_count));
      job.load_seconds = draw_number(4);
      job.specification.memory_bytes = 1 + cluster_bytes_ / 8 * draw_number(9) * draw_number(2) / 2;
      job.specification.in_memory_bytes = job.specification.memory_bytes * (1 + draw_number(3));
    }
    job.specification.storage_bytes = kGibibyte * draw_number(4);
    return job;
  }

  void run_faulty_step() {
    NodeInfo& node = queue_.view.nodes.at(draw_number(queue_.view.nodes.size()));
    if (draw_number(node.alive ? 200 : 4) == 0) {
      node.alive = !node.alive;
      ++node.incarnation;
    }
    queue_.run_step(draw_number(20) == 0 ? draw_number(3) : SIZE_MAX);
  }

  std::mt19937 generator_{GetParam()};
  SimulatedQueue queue_{make_view(std::array{1, 2, 3, 5, 8, 9, 16}.at(GetParam() % 7))};

 private:
  std::uint64_t cluster_bytes_ = queue_.view.nodes.size() * kGibibyte;
};

TEST_P(RandomQueueTest, NoJobStarvesWhileUrgentOnesKeepArriving) {
  std::vector<std::string> names;
  for (int index = 0; index < 6; ++index) {
    Workload job = draw_workload();
    job.specification.priority = -static_cast<std::int32_t>(draw_number(3));
    names.push_back(queue_.submit_job(job));
    run_faulty_step();
  }
  const double deadline = queue_.get_time() + 1500;
  for (std::int32_t priority = 0; !names.empty() && !HasFailure();) {
    ASSERT_LT(queue_.get_time(), deadline) << names[0] << " starves";
    if (queue_.get_snapshot().jobs.size() < names.size() + 5) {
      Workload job = draw_workload();
      job.specification.priority = priority += static_cast<std::int32_t>(draw_number(2));
      queue_.submit_job(job);
    }
    if (draw_number(50) == 0) queue_.change_priority(names.back(), 1 - static_cast<int>(draw_number(4)));
    run_faulty_step();
    std::erase_if(names, [&](const std::string& name) { return queue_.has_ended(name); });
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomQueueTest, testing::Range(0U, 42U));

}  // namespace
}  // namespace dfamin
