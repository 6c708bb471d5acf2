#include "base/machine.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

class CgroupTest : public testing::Test {
 protected:
  void write_text(const std::filesystem::path& path, std::string_view text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  TemporaryDirectory directory_;
  std::filesystem::path root_ = directory_.get_path();
};

TEST_F(CgroupTest, ReadsLimitsOfVersion1) {
  write_text("proc/self/cgroup", "4:memory:/outer/inner\n2:cpu,cpuacct:/other\n0::/\n");
  write_text("sys/fs/cgroup/memory/outer/memory.limit_in_bytes", "1000000\n");
  write_text("sys/fs/cgroup/memory/outer/inner/memory.limit_in_bytes", "9223372036854771712\n");
  write_text("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  write_text("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(get_available_memory_bytes(root_), 1'000'000);
  EXPECT_EQ(get_available_core_count(root_), get_available_core_count(root_ / "missing"));
  write_text("sys/fs/cgroup/cpu/other/cpu.cfs_quota_us", "150000\n");
  write_text("sys/fs/cgroup/cpu/other/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(get_available_core_count(root_), 1);
}

TEST_F(CgroupTest, ReadsLimitsOfVersion2) {
  write_text("proc/self/cgroup", "0::/outer/inner\n");
  write_text("sys/fs/cgroup/outer/memory.max", "max\n");
  write_text("sys/fs/cgroup/outer/inner/memory.max", "2000000\n");
  write_text("sys/fs/cgroup/outer/cpu.max", "100000 100000\n");
  EXPECT_EQ(get_available_memory_bytes(root_), 2'000'000);
  EXPECT_EQ(get_available_core_count(root_), 1);
}

TEST_F(CgroupTest, DetectsSaturationByTheRunnableThreads) {
  write_text("proc/loadavg", "9000.50 9000.50 9000.50 1/20000 77\n");
  EXPECT_FALSE(is_machine_saturated(root_));
  write_text("proc/loadavg", "0.50 0.50 0.50 9000/20000 77\n");
  EXPECT_TRUE(is_machine_saturated(root_));
}

}  // namespace
}  // namespace dfamin
