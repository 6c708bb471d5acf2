#include "cli/allocator.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>
#include <vector>

namespace dfamin {
namespace {

/// Each block is freed by the first allocator call of a new thread, and merges with its free neighbor.
void free_blocks_in_new_threads() {
  std::vector<std::vector<char>> blocks(16, std::vector<char>(1 << 20));
  for (std::vector<char>& block : blocks) std::thread([&] { std::vector<char>().swap(block); }).join();
}

TEST(AllocatorDeathTest, NewThreadFreesALargeBlockWithoutADeadlock) {
  constexpr unsigned kDeadlockTimeoutSeconds = 60;
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // jemalloc has a background thread.
  EXPECT_EXIT(
      {
        alarm(kDeadlockTimeoutSeconds);
        configure_allocator();
        configure_node_memory(1 << 30);
        free_blocks_in_new_threads();
        std::_Exit(EXIT_SUCCESS);
      },
      testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace dfamin
