#include "base/memory_budget.h"

#include <gmock/gmock.h>

#include <thread>

namespace dfamin {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;

/// A budget of 1000 MiB over a simulated heap.
class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() {
    live_bytes = free_bytes = measurement_count = 0;
    budget_.set_limit(1000 * kMebibyte,
                      {[] { return ++measurement_count, live_bytes + free_bytes; }, [] { free_bytes = 0; }});
  }

  bool allocate(std::uint64_t mebibytes, std::uint64_t percent = kJobMemoryPercent) {
    const bool fits = budget_.begin_allocation(mebibytes * kMebibyte, percent);
    if (fits) live_bytes += mebibytes * kMebibyte;
    budget_.finish_allocation(mebibytes * kMebibyte);
    return fits;
  }

  static inline std::uint64_t live_bytes;
  static inline std::uint64_t free_bytes;
  static inline std::uint64_t measurement_count;
  MemoryBudget budget_;
};

TEST_F(MemoryBudgetTest, RefusesAtTheLimitAndMeasuresRarely) {
  for (int index = 0; index < 85; ++index) ASSERT_TRUE(allocate(10));
  EXPECT_LT(measurement_count, 10);
  EXPECT_FALSE(budget_.get_shortage());
  EXPECT_FALSE(allocate(10));
  EXPECT_EQ(describe_shortage(budget_.get_shortage().value_or(MemoryShortage{})),
            "out of memory: 10.5 MB requested with 891 MB in use, and a job may fill 891 MB of "
            "memory_limit_mib 1000");
  EXPECT_TRUE(allocate(10, kNodeMemoryPercent));
}

TEST_F(MemoryBudgetTest, CreditGrowsWithTheLimitAndStillEndsAtIt) {
  budget_.set_limit(100'000 * kMebibyte, {[] { return ++measurement_count, live_bytes; }, [] {}});
  while (allocate(10)) continue;
  EXPECT_EQ(live_bytes, 85'000 * kMebibyte);
  EXPECT_LT(measurement_count, 20);
}

TEST_F(MemoryBudgetTest, ThreadsThatWaitForAMeasurementShareItsCredit) {
  static constexpr int kThreadCount = 16;
  static std::atomic<int> started_count;
  started_count = 0;
  const auto measure_slowly = [] {
    while (started_count != kThreadCount) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return ++measurement_count, live_bytes;
  };
  budget_.set_limit(1000 * kMebibyte, {measure_slowly, [] {}});
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([this] {
      ++started_count;
      EXPECT_TRUE(budget_.begin_allocation(kMebibyte, kJobMemoryPercent));
    });
  }
  threads.clear();
  EXPECT_EQ(measurement_count, 1);
}

TEST_F(MemoryBudgetTest, PurgesRetainedMemoryOnlyWhenItIsInTheWay) {
  free_bytes = 500 * kMebibyte;
  EXPECT_TRUE(allocate(300));
  EXPECT_EQ(free_bytes, 500 * kMebibyte);
  EXPECT_TRUE(allocate(300));
  EXPECT_EQ(free_bytes, 0);
}

TEST_F(MemoryBudgetTest, PurgesIdleMemoryOnlyAfterAnIntervalWithoutAJob) {
  get_process_budget().set_limit(1000 * kMebibyte, {[] { return free_bytes; }, [] { free_bytes = 0; }});
  free_bytes = kMebibyte;
  {
    const JobThreadScope job_thread;
    purge_idle_memory();
  }
  purge_idle_memory();
  EXPECT_EQ(free_bytes, kMebibyte);
  purge_idle_memory();
  EXPECT_EQ(free_bytes, 0);
}

TEST_F(MemoryBudgetTest, LeavesAFixedMarginUnderASmallLimit) {
  MemoryBudget budget;
  budget.set_limit(132 * kMebibyte, {[] { return live_bytes; }, [] {}});
  EXPECT_TRUE(budget.begin_allocation(99 * kMebibyte, kJobMemoryPercent));
  EXPECT_FALSE(budget.begin_allocation(2 * kMebibyte, kJobMemoryPercent));
  EXPECT_THAT(describe_shortage(budget.get_shortage().value_or(MemoryShortage{})),
              testing::EndsWith("a job may fill 105 MB of memory_limit_mib 132"));
}

TEST_F(MemoryBudgetTest, CountsAllocationsThatAreInProgress) {
  EXPECT_TRUE(budget_.begin_allocation(500 * kMebibyte, kJobMemoryPercent));
  EXPECT_FALSE(allocate(500));
  budget_.finish_allocation(500 * kMebibyte);
  EXPECT_TRUE(allocate(500));
}

TEST_F(MemoryBudgetTest, LimitsTransfersByTheirModeAndNotesThemInAShortage) {
  ASSERT_TRUE(budget_.try_begin_transfer(30 * kMebibyte));
  EXPECT_FALSE(budget_.try_begin_transfer(40 * kMebibyte));
  ASSERT_TRUE(budget_.try_begin_transfer(10 * kMebibyte));
  EXPECT_FALSE(allocate(900));
  EXPECT_TRUE(budget_.get_shortage().value_or(MemoryShortage{}).had_transfers);
  budget_.set_transfer_mode(TransferMode::kSerial);
  EXPECT_FALSE(budget_.try_begin_transfer(1));
  budget_.finish_transfer(40 * kMebibyte);
  ASSERT_TRUE(budget_.try_begin_transfer(1));
  budget_.finish_transfer(1);
  budget_.set_transfer_mode(TransferMode::kPaused);
  EXPECT_FALSE(budget_.try_begin_transfer(1));
}

TEST_F(MemoryBudgetTest, RecoversFromAnAbsurdRequest) {
  EXPECT_FALSE(allocate(UINT64_MAX / kMebibyte));
  budget_.clear_shortage();
  EXPECT_TRUE(allocate(800));
  EXPECT_FALSE(budget_.get_shortage());
}

}  // namespace
}  // namespace dfamin
