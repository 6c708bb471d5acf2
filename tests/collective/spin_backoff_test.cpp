#include <gtest/gtest.h>

#include "net/spin_wait.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kTimeSlice = 6ms;

class SpinBackoffTest : public testing::Test {
 protected:
  /// Simulates a wait every 30 ms, in which a yield forfeits kTimeSlice. Returns the time lost in yields.
  Clock::duration run_on_busy_core(Clock::duration duration) {
    Clock::duration lost_time{};
    for (const Clock::time_point end_time = now_ + duration; now_ < end_time; now_ += 30ms) {
      if (!backoff_.allows_spinning(now_)) continue;
      backoff_.record_yield(now_, now_ + kTimeSlice);
      now_ += kTimeSlice;
      lost_time += kTimeSlice;
    }
    return lost_time;
  }

  SpinBackoff backoff_;
  Clock::time_point now_{1h};
};

TEST_F(SpinBackoffTest, LosesLittleTimeOnACoreThatStaysBusy) { EXPECT_LT(run_on_busy_core(60s), 300ms); }

TEST_F(SpinBackoffTest, KeepsSpinningAfterAShortYield) {
  backoff_.record_yield(now_, now_ + 10us);
  EXPECT_TRUE(backoff_.allows_spinning(now_ + 10us));
}

TEST_F(SpinBackoffTest, ReturnsToShortPausesOnceTheCoreIsFree) {
  run_on_busy_core(60s);
  EXPECT_TRUE(backoff_.allows_spinning(now_ + 2s));
  now_ += 4s;
  backoff_.record_yield(now_, now_ + kTimeSlice);
  EXPECT_FALSE(backoff_.allows_spinning(now_ + 2 * kTimeSlice));
  EXPECT_TRUE(backoff_.allows_spinning(now_ + 100ms));
}

}  // namespace
}  // namespace dfamin
