#include <gmock/gmock.h>

#include "base/serialization.h"
#include "storage/fragment_record.h"
#include "storage/protocol.h"
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// An operation that waits for a timeout, instead of hedging, does not finish with these options.
const StorageOptions kOptionsWithoutTimeout{.reserved_disk_bytes = 0, .operation_timeout = 24h};

class ClusterSizeTest : public testing::TestWithParam<unsigned> {};
INSTANTIATE_TEST_SUITE_P(Storage, ClusterSizeTest, testing::Values(1, 2, 3, 4, 5, 7));

TEST_P(ClusterSizeTest, ReadsAndWritesWithEveryMinorityStopped) {
  const unsigned node_count = GetParam();
  // After its first fragment, repair is throttled for longer than the test.
  StorageCluster cluster(
      node_count,
      {.reserved_disk_bytes = 0, .busy_repair_bytes_per_second = 1, .idle_repair_bytes_per_second = 1});
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0));
  for (const std::set<NodeId>& minority :
       list_subsets(make_node_range(0, node_count), (node_count - 1) / 2)) {
    for (const NodeId node : minority) cluster.stop_node(node);
    NodeId client = 0;
    while (minority.contains(client)) ++client;
    stored.write_segments(*cluster.open_store(client), {100, 40'000});
    stored.expect_readable(*cluster.open_store(client));
    for (const NodeId node : minority) cluster.start_node(node);
  }
}

TEST_P(ClusterSizeTest, SegmentsSurviveRestartOfAllNodes) {
  StorageCluster cluster(GetParam());
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0), {10, 5'000'000});
  for (NodeId node = 0; node < GetParam(); ++node) cluster.stop_node(node);
  for (NodeId node = 0; node < GetParam(); ++node) cluster.start_node(node);
  stored.expect_readable(*cluster.open_store(GetParam() - 1));
}

TEST(ReadWriteTest, SeveralStripesSurviveOneZoneAfterAnother) {
  constexpr unsigned kNodeCount = 33;
  StorageCluster cluster(kNodeCount, {.reserved_disk_bytes = 0, .repair_interval = 24h});
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(2));
  for (const NodeId zone : {0, 1}) {
    for (NodeId node = zone; node < kNodeCount; node += 3) cluster.stop_node(node);
    stored.write_segments(*cluster.open_store(2));
    stored.expect_readable(*cluster.open_store(5));
    for (NodeId node = zone; node < kNodeCount; node += 3) cluster.start_node(node);
  }
}

TEST(ReadWriteTest, HedgesAgainstPausedMinorityThatIsReportedHealthy) {
  StorageCluster cluster(7, kOptionsWithoutTimeout);
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0));
  for (const NodeId node : {1, 3, 4}) cluster.pause_node(node);
  stored.write_segments(*cluster.open_store(0));
  stored.expect_readable(*cluster.open_store(2));
}

TEST(ReadWriteTest, UsesNodesThatAreWronglyReportedUnhealthy) {
  StorageCluster cluster(5, kOptionsWithoutTimeout);
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0));
  for (const NodeId node : {1, 2, 3, 4}) cluster.set_healthy(node, false);
  for (const NodeId node : {1, 2}) cluster.pause_node(node);
  stored.write_segments(*cluster.open_store(0));
  stored.expect_readable(*cluster.open_store(0));
}

TEST(ReadWriteTest, SendsTwiceTheSizeAndFetchesOnlyRequestedRanges) {
  constexpr std::size_t kSegmentSize = 1 << 20;
  constexpr std::size_t kRangeSize = 1'000;
  StorageCluster cluster(12);
  const std::shared_ptr<JobStore> store = cluster.open_store(0);
  // A loaded machine can cause a hedge, so the counts are those of the first operation without one.
  SegmentRef segment;
  EXPECT_TRUE(wait_until([&] {
    const std::uint64_t bytes_before = store->get_bytes_sent();
    segment = store->put_segment(make_random_bytes(kSegmentSize, 1), Retention::kInput).get();
    return store->get_bytes_sent() - bytes_before <= 2 * kSegmentSize;
  }));
  EXPECT_GT(store->get_bytes_sent(), kSegmentSize);

  std::vector<SegmentRange> ranges;
  for (std::size_t offset = 17; offset < kSegmentSize - kRangeSize; offset += 10'000)
    ranges.push_back({segment, offset, kRangeSize});
  const auto measure_amplification = [&] {
    const std::uint64_t bytes_before = store->get_bytes_received();
    store->read_ranges(ranges);
    return static_cast<double>(store->get_bytes_received() - bytes_before) / (ranges.size() * kRangeSize);
  };
  EXPECT_TRUE(wait_until([&] { return measure_amplification() < 1.01; }));
  cluster.stop_node(1);
  EXPECT_TRUE(wait_until([&] { return measure_amplification() < 2; }));
}

TEST(ReadWriteTest, OperationsResumeWhenMajorityReturns) {
  StorageCluster cluster(5, kOptionsWithoutTimeout);
  const std::shared_ptr<JobStore> store = cluster.open_store(0);
  StoredSegments earlier;
  StoredSegments later;
  earlier.write_segments(*store);
  for (const NodeId node : {1, 2, 3, 4}) cluster.stop_node(node);
  auto read = std::async(std::launch::async, [&] { earlier.expect_readable(*store); });
  auto write = std::async(std::launch::async, [&] { later.write_segments(*store); });
  EXPECT_EQ(read.wait_for(300ms), std::future_status::timeout);
  EXPECT_EQ(write.wait_for(0ms), std::future_status::timeout);
  for (const NodeId node : {2, 4}) cluster.start_node(node);
  read.get();
  write.get();
  later.expect_readable(*cluster.open_store(4));
}

TEST(ReadWriteTest, AbortEndsBlockedOperationsOfOneStore) {
  StorageCluster cluster(5, kOptionsWithoutTimeout);
  const std::shared_ptr<JobStore> store = cluster.open_store(0);
  StoredSegments stored;
  stored.write_segments(*store);
  for (const NodeId node : {1, 2, 3, 4}) cluster.pause_node(node);
  auto read = std::async(std::launch::async, [&] { stored.expect_readable(*store); });
  std::future<SegmentRef> write = store->put_segment(make_random_bytes(10, 1), Retention::kScratch);
  store->abort_operations();
  EXPECT_THROW(read.get(), AbortedError);
  EXPECT_THROW(write.get(), AbortedError);
  EXPECT_THROW(store->put_segment({}, Retention::kScratch), AbortedError);
  EXPECT_TRUE(cluster.open_store(0)->read_ranges({}).empty());
}

TEST(ReadWriteTest, WritesAroundFullMinorityAndNamesFullMajority) {
  StorageCluster cluster(3);
  cluster.options.reserved_disk_bytes = std::uint64_t{1} << 60;
  cluster.start_node(2);
  EXPECT_TRUE(cluster.get_service(2).get_status().is_disk_full);
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(2));

  cluster.options.operation_timeout = 2s;
  cluster.start_node(1);
  stored.expect_readable(*cluster.open_store(2));
  EXPECT_THAT([&] { cluster.open_store(1)->put_segment({}, Retention::kInput).get(); },
              ThrowsMessage<UnavailableError>(HasSubstr("disk is full")));
}

TEST(ReadWriteTest, DeletedJobFreesSpaceAndBecomesUnreadable) {
  StorageCluster cluster(3);
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0));
  for (const NodeId node : {0, 1, 2}) {
    // A write can return before the slowest node has stored anything, and then 0 would not imply a deletion.
    ASSERT_TRUE(wait_until([&] { return cluster.get_service(node).get_status().used_bytes > 0; }));
    cluster.get_service(node).delete_ended_jobs({.discarded_ids = {kTestJobId}});
    EXPECT_TRUE(wait_until([&] { return cluster.get_service(node).get_status().used_bytes == 0; }));
  }
  cluster.options.operation_timeout = 200ms;
  cluster.start_node(0);
  EXPECT_THROW(stored.expect_readable(*cluster.open_store(0)), UnavailableError);
}

TEST(ReadWriteTest, ComputedSegmentIsLostOnlyOnceAllHoldersHaveAnswered) {
  StorageCluster cluster(3, kOptionsWithoutTimeout);
  const SegmentRange range{
      cluster.open_store(0)->put_segment(make_random_bytes(100, 1), Retention::kScratch).get(), 0, 100};
  for (const NodeId node : {0, 1, 2}) {
    cluster.stop_node(node);
    std::filesystem::remove_all(cluster.get_directory(node));
  }
  for (const NodeId node : {0, 1}) cluster.start_node(node);
  const std::shared_ptr<JobStore> store = cluster.open_store(0);
  auto read = std::async(std::launch::async, [&] { store->read_ranges({&range, 1}); });
  EXPECT_EQ(read.wait_for(3s), std::future_status::timeout);
  cluster.start_node(2);
  EXPECT_THROW(read.get(), LostSegmentError);
}

TEST(ReadWriteTest, RejectsInvalidRangesAndRequests) {
  StorageCluster cluster(2);
  const std::shared_ptr<JobStore> store = cluster.open_store(0);
  StoredSegments stored;
  stored.write_segments(*store, {100});
  for (const SegmentRange& range :
       {SegmentRange{stored.segments[0], 50, 51}, SegmentRange{{.size = 1}, 0, 1}}) {
    EXPECT_THROW(store->read_ranges({&range, 1}), CorruptDataError);
  }
  for (const MethodId method : {kWriteFragment, kReadFragments, kCompareInventory}) {
    for (const std::size_t size : {std::size_t{1}, sizeof(FragmentRange), std::size_t{1000}}) {
      EXPECT_THROW(
          cluster.get_transport(0).call_method(1, Lane::kBulk, method, make_random_bytes(size, 1), 24h).get(),
          UnavailableError);
    }
  }
  stored.expect_readable(*cluster.open_store(1));
}

}  // namespace
}  // namespace dfamin::storage
