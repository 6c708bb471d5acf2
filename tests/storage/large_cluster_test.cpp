// Storage services of more than one stripe.
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

class LargeClusterTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 32;

  void SetUp() override { ASSERT_TRUE(wait_for_redundancy()); }

  bool wait_for_redundancy() {
    return wait_until([&] { return cluster.is_fully_redundant(); });
  }

  std::uint64_t sum_used_bytes() {
    std::uint64_t sum = 0;
    for (NodeId node = 0; node < kNodeCount; ++node) sum += cluster.get_service(node).get_status().used_bytes;
    return sum;
  }

  /// Node 0 has the view of a minority: all other nodes than `running_nodes` have lost their leases.
  void expect_no_write_without_majority(const std::set<NodeId>& running_nodes) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (!running_nodes.contains(node)) cluster.fail_node(node);
    }
    const auto store = cluster.open_store(0);
    const std::vector<std::size_t> sizes = {100, 101, 200'000, 200'001};
    std::vector<std::future<SegmentRef>> writes;
    for (const std::size_t size : sizes) {
      stored.contents.push_back(make_random_bytes(size, size));
      writes.push_back(store->put_segment(stored.contents.back(), Retention::kInput));
    }
    for (const auto& write : writes) ASSERT_EQ(write.wait_for(250ms), std::future_status::timeout);

    for (NodeId node = kNodeCount - 1, count = running_nodes.size(); 2 * count <= kNodeCount; --node) {
      if (running_nodes.contains(node)) continue;
      cluster.start_node(node);
      cluster.set_healthy(node, true);
      ++count;
    }
    for (auto& write : writes) stored.segments.push_back(write.get());
    stored.expect_readable(*store);
  }

  StorageCluster cluster{
      kNodeCount,
      {.reserved_disk_bytes = 0, .operation_timeout = 2min, .replacement_delay = 1h, .repair_interval = 3s}};
  StoredSegments stored;
};

TEST_F(LargeClusterTest, AdjacentMinorityCompletesNoWrite) {
  expect_no_write_without_majority(make_node_range(0, 15));
}

TEST_F(LargeClusterTest, ExactHalfCompletesNoWrite) {
  expect_no_write_without_majority(make_node_range(0, kNodeCount / 2));
}

TEST_F(LargeClusterTest, SideThatIsCutOffInTwoStepsCompletesNoWrite) {
  for (NodeId node = kNodeCount / 2 + 1; node < kNodeCount; ++node) cluster.fail_node(node);
  stored.write_segments(*cluster.open_store(0), {100, 200'000});
  expect_no_write_without_majority(make_node_range(0, kNodeCount / 2));
}

TEST_F(LargeClusterTest, MinorityWithAlmostAWholeStripeCompletesNoWrite) {
  std::vector<NodeId> holders = cluster.load_placement().get_stripes(1).at(0).list_holders();
  std::ranges::sort(holders);
  ASSERT_EQ(holders.front(), 0);
  expect_no_write_without_majority({holders.begin(), holders.begin() + 15});
}

TEST_F(LargeClusterTest, MinorityThatTakesAllNodesForHealthyCompletesNoWrite) {
  for (NodeId node = 15; node < kNodeCount; ++node) cluster.stop_node(node);
  std::vector<std::future<SegmentRef>> writes;
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    stored.contents.push_back(make_random_bytes(100, seed));
    writes.push_back(cluster.open_store(0)->put_segment(stored.contents.back(), Retention::kInput));
  }
  for (const auto& write : writes) ASSERT_EQ(write.wait_for(200ms), std::future_status::timeout);
  for (const NodeId node : {15, 16}) cluster.start_node(node);
  for (auto& write : writes) stored.segments.push_back(write.get());
  stored.expect_readable(*cluster.open_store(1));
}

TEST_F(LargeClusterTest, ParityOfARetirementIsFreedAfterTheReturn) {
  stored.write_segments(*cluster.open_store(0), {100'000, 100'001});
  ASSERT_TRUE(wait_for_redundancy());
  const std::uint64_t used_bytes = sum_used_bytes();
  cluster.set_healthy(5, false);
  cluster.retire_node(5);
  ASSERT_TRUE(
      wait_until([&] { return cluster.open_store(0)->survey_segments(stored.segments).is_redundant; }));
  EXPECT_GT(sum_used_bytes(), used_bytes * 5 / 4);

  cluster.set_healthy(5, true);
  ASSERT_TRUE(wait_until([&] { return sum_used_bytes() == used_bytes; }));
  ASSERT_TRUE(wait_for_redundancy());
  for (NodeId node = 0; node < 15; ++node) cluster.stop_node(node);
  stored.expect_readable(*cluster.open_store(15));
}

}  // namespace
}  // namespace dfamin::storage
