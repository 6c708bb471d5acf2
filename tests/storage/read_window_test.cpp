// The reads of a node share one limit on the bytes that they have requested.
#include <thread>

#include "storage/memory_shares.h"
#include "storage/read_task.h"
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

TEST(ReadWindowTest, ReadsOfManyThreadsShareOneWindow) {
  constexpr NodeId kNodeCount = 9;
  constexpr std::uint64_t kThreadCount = 8;
  constexpr std::uint64_t kMemoryLimitBytes = 256 << 20;
  constexpr auto kMinHedgeDelay = 250ms;
  const std::uint64_t window_call_count = MemoryShares(kMemoryLimitBytes).read_window_bytes / kReadBatchSize;
  StorageCluster cluster(
      kNodeCount, {.memory_limit_bytes = kMemoryLimitBytes, .reserved_disk_bytes = 0, .repair_interval = 1h});
  StoredSegments stored;
  // With four data fragments, each fills one call.
  stored.write_segments(*cluster.open_store(0), std::vector<std::size_t>(4, 4 * kReadBatchSize));

  std::mutex mutex;
  std::vector<Responder> pending_calls;
  const Clock::time_point start_time = Clock::now();
  const auto hold_call = [&](NodeId source, const Bytes&, Responder responder) {
    if (source != 0) return;
    const std::scoped_lock lock(mutex);
    pending_calls.push_back(std::move(responder));
    // Each read has its first call, one that races with other reads, and one after each hedge delay.
    const std::uint64_t extra_count = 2 + (Clock::now() - start_time) / kMinHedgeDelay;
    EXPECT_LE(pending_calls.size(), window_call_count + kThreadCount * extra_count);
  };
  for (NodeId node = 0; node < kNodeCount; ++node) {
    cluster.get_transport(node).unregister_handler(kReadFragments);
    cluster.get_transport(node).register_handler(kReadFragments, hold_call);
  }

  const auto store = cluster.open_store(0);
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { EXPECT_THROW(stored.expect_readable(*store), AbortedError); });
  EXPECT_TRUE(wait_until([&] {
    const std::scoped_lock lock(mutex);
    return pending_calls.size() >= kThreadCount * window_call_count * 3 / 4;
  }));
  store->abort_operations();
  threads.clear();
  for (NodeId node = 0; node < kNodeCount; ++node)
    cluster.get_transport(node).unregister_handler(kReadFragments);
}

}  // namespace
}  // namespace dfamin::storage
