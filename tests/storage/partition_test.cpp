// Writes of an even cluster of several stripes, at the boundary between a half and a majority.
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

class PartitionTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 42;
  static constexpr NodeId kHalfCount = kNodeCount / 2;

  void SetUp() override {
    ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  }

  void fail_nodes(NodeId begin, NodeId end) {
    for (NodeId node = begin; node < end; ++node) cluster.fail_node(node);
  }

  /// Requires that exactly the first half of the nodes runs.
  void expect_no_write_until_one_node_returns() {
    const auto store = cluster.open_store(0);
    std::vector<std::future<SegmentRef>> writes;
    for (const std::size_t size : {100, 101, 200'000, 200'001}) {
      stored.contents.push_back(make_random_bytes(size, size));
      writes.push_back(store->put_segment(stored.contents.back(), Retention::kInput));
    }
    for (const auto& write : writes) ASSERT_EQ(write.wait_for(250ms), std::future_status::timeout);
    cluster.start_node(kHalfCount);
    cluster.set_healthy(kHalfCount, true);
    for (auto& write : writes) stored.segments.push_back(write.get());
    stored.expect_readable(*store);
  }

  StorageCluster cluster{
      kNodeCount,
      {.reserved_disk_bytes = 0, .operation_timeout = 2min, .replacement_delay = 1h, .repair_interval = 3s}};
  StoredSegments stored;
};

TEST_F(PartitionTest, HalfCompletesNoWrite) {
  fail_nodes(kHalfCount, kNodeCount);
  expect_no_write_until_one_node_returns();
}

TEST_F(PartitionTest, ConfirmedOutageEndsWithTheMajority) {
  fail_nodes(kHalfCount + 1, kNodeCount);
  stored.write_segments(*cluster.open_store(0), {100, 200'000});
  cluster.fail_node(kHalfCount);
  expect_no_write_until_one_node_returns();
}

}  // namespace
}  // namespace dfamin::storage
