#include "job/worker/oom_kill_marker.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

class OomKillMarkerTest : public testing::Test {
 protected:
  OomKillMarkerTest() {
    fs::create_directory(root_ / "proc");
    set_kill_count(3);
  }

  void set_kill_count(int count) {
    std::ofstream(root_ / "proc/vmstat") << "nr_free_pages 100\noom_kill " << count << "\npgfault 7\n";
  }

  /// Returns the file as a killed process would leave it.
  fs::path leave_marker() {
    const OomKillMarker marker(file_, {.job_id = 5, .epoch = 9}, root_);
    fs::copy_file(file_, root_ / "copy");
    return root_ / "copy";
  }

  TemporaryDirectory directory_;
  fs::path root_ = directory_.get_path();
  fs::path file_ = root_ / "marker";
};

TEST_F(OomKillMarkerTest, ReportsAKillByTheKernelOnce) {
  const fs::path file = leave_marker();
  set_kill_count(4);
  const OomKill kill = take_oom_kill(file, root_).value_or(OomKill{});
  EXPECT_EQ(kill.job_id, 5);
  EXPECT_EQ(kill.epoch, 9);
  EXPECT_FALSE(take_oom_kill(file, root_));
}

TEST_F(OomKillMarkerTest, IgnoresOtherKillsAndKillsAfterTheEpoch) {
  EXPECT_FALSE(take_oom_kill(leave_marker(), root_));
  set_kill_count(4);
  EXPECT_FALSE(take_oom_kill(file_, root_));
}

}  // namespace
}  // namespace dfamin
