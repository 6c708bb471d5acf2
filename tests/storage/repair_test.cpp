#include "storage/fragment_record.h"
#include "storage/protocol.h"
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

class RepairTest : public testing::Test {
 protected:
  void start_cluster(unsigned initial_node_count, unsigned max_added_count = 0) {
    node_count = initial_node_count;
    cluster.emplace(node_count, options, max_added_count);
    write_and_wait();
  }

  void write_and_wait() {
    stored.write_segments(*cluster->open_store(0));
    wait_for_redundancy();
  }

  void wait_for_redundancy() {
    ASSERT_TRUE(wait_until([&] { return cluster->is_fully_redundant(); }));
  }

  void expect_readable_from(const std::set<NodeId>& survivors) {
    for (NodeId node = 0; node < node_count; ++node) {
      if (!survivors.contains(node)) cluster->stop_node(node);
    }
    stored.expect_readable(*cluster->open_store(*survivors.begin()));
  }

  /// Corrupts the payload of a new segment on node 1.
  void corrupt_fragment() {
    stored.write_segments(*cluster->open_store(0), {100'000});
    wait_for_redundancy();
    const fs::path pack = cluster->get_directory(1) / "7-0-0.pack";
    corrupt_byte(pack, fs::file_size(pack) - 1);
  }

  /// Stores, on the first nodes, the fragments of a segment whose locator `change_locator` has altered.
  void store_altered_segment(const std::function<void(Locator&)>& change_locator) {
    SegmentRef segment = stored.segments.back();
    Locator locator = get_locator(segment);
    ++locator.segment_id;
    change_locator(locator);
    segment.locator = std::bit_cast<decltype(SegmentRef::locator)>(locator);
    std::vector<Bytes> records = encode_segment(kTestJobId + 1, segment, stored.contents.back());
    for (NodeId node = 0; node < node_count; ++node) {
      cluster->get_transport(0)
          .call_method(node, Lane::kBulk, kWriteFragment, std::move(records.at(node)), 60s)
          .get();
      cluster->start_node(node);
    }
  }

  /// Stops `nodes` beyond the replacement delay, and starts them again. Expects that no `used_bytes` change.
  void expect_no_growth_by_outage(const std::set<NodeId>& nodes) {
    std::vector<std::uint64_t> used_bytes(node_count);
    for (NodeId node = 0; node < node_count; ++node) used_bytes[node] = get_status(node).used_bytes;
    for (const NodeId node : nodes) cluster->fail_node(node);
    ASSERT_TRUE(wait_until([&] { return cluster->load_roster().suspended_nodes.size() == nodes.size(); }));
    std::this_thread::sleep_for(options.repair_interval);
    // The return would free the additional fragments.
    for (NodeId node = 0; node < node_count; ++node)
      EXPECT_TRUE(nodes.contains(node) || get_status(node).used_bytes == used_bytes[node]) << node;
    for (const NodeId node : nodes) {
      cluster->start_node(node);
      cluster->set_healthy(node, true);
    }
    wait_for_redundancy();
    for (NodeId node = 0; node < node_count; ++node) EXPECT_EQ(get_status(node).used_bytes, used_bytes[node]);
  }

  StorageStatus get_status(NodeId node) { return cluster->get_service(node).get_status(); }

  StorageOptions options{.reserved_disk_bytes = 0, .repair_interval = 1s};
  unsigned node_count = 0;
  std::optional<StorageCluster> cluster;
  StoredSegments stored;
};

TEST_F(RepairTest, RefillsEmptyDisks) {
  start_cluster(5);
  for (const NodeId node : {3, 4}) {
    cluster->stop_node(node);
    fs::remove_all(cluster->get_directory(node));
    cluster->start_node(node);
  }
  wait_for_redundancy();
  EXPECT_GE(get_status(3).repaired_fragment_count, stored.segments.size());
  expect_readable_from({3, 4});
}

TEST_F(RepairTest, RefillsOldDisk) {
  start_cluster(5);
  const fs::path directory = cluster->get_directory(4);
  const fs::path backup = directory.string() + ".backup";
  fs::copy(directory, backup);
  write_and_wait();
  cluster->stop_node(4);
  fs::remove_all(directory);
  fs::rename(backup, directory);
  cluster->start_node(4);
  stored.expect_readable(*cluster->open_store(4));
  wait_for_redundancy();
  expect_readable_from({1, 4});
}

TEST_F(RepairTest, CompletesDegradedWritesWhenHolderReturns) {
  start_cluster(3);
  cluster->set_healthy(2, false);
  stored.write_segments(*cluster->open_store(0));
  EXPECT_FALSE(get_status(0).is_fully_redundant);
  cluster->set_healthy(2, true);
  wait_for_redundancy();
  expect_readable_from({2});
}

TEST_F(RepairTest, FindsWritesOfUnobservedOutageAfterWriterRestart) {
  start_cluster(3);
  std::vector<StorageMember> members = cluster->get_members();
  members[2].is_healthy = false;
  cluster->get_service(0).set_members(members);
  stored.write_segments(*cluster->open_store(0), {100'000});
  cluster->start_node(0);  // Discards its list of the nodes that have missed a write.
  cluster->renew_registration(2);
  wait_for_redundancy();
  EXPECT_GT(get_status(2).repaired_fragment_count, 0);
  expect_readable_from({2});
}

TEST_F(RepairTest, RestoresRedundancyWhileWritesContinue) {
  start_cluster(3);
  const auto store = cluster->open_store(0);
  const std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      store->put_segment(make_random_bytes(1000, 1), Retention::kScratch).get();
      std::this_thread::sleep_for(20ms);
    }
  });
  cluster->set_healthy(2, false);
  stored.write_segments(*store);
  EXPECT_FALSE(get_status(0).is_fully_redundant);
  cluster->set_healthy(2, true);
  wait_for_redundancy();
  EXPECT_GT(get_status(2).repaired_fragment_count, 0);
}

TEST_F(RepairTest, RestartedNodeIsRedundantOnlyAfterItsScrub) {
  start_cluster(3);
  corrupt_fragment();
  cluster->stop_node(1);
  cluster->options.idle_repair_bytes_per_second = 1 << 20;
  cluster->start_node(1);
  wait_for_redundancy();
  expect_readable_from({1});
}

TEST_F(RepairTest, NodeWithAFullDiskAndAMissedWriteStillScrubs) {
  start_cluster(3);
  corrupt_fragment();
  cluster->stop_node(1);
  stored.write_segments(*cluster->open_store(0), {100'000});
  cluster->options.reserved_disk_bytes = std::uint64_t{1} << 60;
  cluster->start_node(1);
  EXPECT_TRUE(wait_until([&] { return get_status(1).corrupt_fragment_count == 1; }));
  EXPECT_TRUE(wait_until([&] { return get_status(1).redundancy_obstacle.starts_with("the disk is full"); }));
}

TEST_F(RepairTest, FragmentsOfADivergedLogDoNotStopTheRepair) {
  start_cluster(3);
  store_altered_segment([](Locator& locator) { locator.stripe_index = 5; });
  store_altered_segment([](Locator& locator) {
    locator.preferred_slots = UINT16_MAX;
    locator.data_count = 8;
    locator.fragment_count = 16;
  });
  write_and_wait();
  expect_readable_from({2});
}

TEST_F(RepairTest, SegmentWithTooLittleParityIsNotFullyRedundant) {
  start_cluster(3);
  store_altered_segment([](Locator& locator) { locator.data_count = 3; });
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::any_of(make_node_range(0, node_count), [&](NodeId node) {
      return get_status(node).redundancy_obstacle == "a segment has too few fragments for a tolerated loss";
    });
  }));
}

TEST_F(RepairTest, ReadAvoidsCorruptFragmentAndTriggersItsRepair) {
  start_cluster(3);
  corrupt_fragment();
  stored.expect_readable(*cluster->open_store(1));
  // A hedge can complete the read before the holder has read its own copy.
  EXPECT_TRUE(wait_until([&] { return get_status(1).corrupt_fragment_count == 1; }));
  wait_for_redundancy();
  expect_readable_from({1});
}

TEST_F(RepairTest, ScrubFindsCorruptFragmentThatNobodyReads) {
  options.scrub_interval = 100ms;
  start_cluster(5);
  corrupt_fragment();
  EXPECT_TRUE(wait_until([&] { return get_status(1).corrupt_fragment_count > 0; }));
  wait_for_redundancy();
  expect_readable_from({1, 2});
}

TEST_F(RepairTest, RebuildsFragmentsOfDeadNodesThatAreRemoved) {
  start_cluster(7);
  for (const NodeId node : {0, 5}) {
    cluster->fail_node(node);
    cluster->remove_node(node);
  }
  wait_for_redundancy();
  // Seven slots on five nodes: the two lowest IDs in the zones with the fewest slots hold two each.
  expect_readable_from({2, 1});
}

TEST_F(RepairTest, LongOutageAddsNoSecondCopyOfReplicatedSegments) {
  options.replacement_delay = 100ms;
  start_cluster(3);
  expect_no_growth_by_outage({2});
  expect_readable_from({2});
}

TEST_F(RepairTest, LongOutageAddsNoFragmentsOfCodedSegments) {
  options.replacement_delay = 100ms;
  start_cluster(5);
  expect_no_growth_by_outage({3, 4});
  expect_readable_from({3, 4});
}

TEST_F(RepairTest, MovesEverySegmentWhenAllNodesAreReplaced) {
  start_cluster(5, 5);
  while (node_count < 10) node_count = cluster->add_node() + 1;
  const std::vector<NodeId> removed_nodes = {0, 1, 2, 3, 4};
  for (const NodeId node : removed_nodes) cluster->remove_node(node);
  stored.write_segments(*cluster->open_store(9));
  stored.expect_readable(*cluster->open_store(8));
  for (NodeId node = 5; node < 10; ++node) {
    EXPECT_TRUE(wait_until([&] { return get_status(node).drained_nodes == removed_nodes; }));
  }
  for (const NodeId node : removed_nodes) {
    cluster->stop_node(node);
    cluster->set_healthy(node, false);
  }
  expect_readable_from({5, 7, 9});
}

TEST_F(RepairTest, SpreadsSegmentsOfSingleNodeWhenClusterGrows) {
  start_cluster(1, 2);
  while (node_count < 3) node_count = cluster->add_node() + 1;
  wait_for_redundancy();
  expect_readable_from({1, 2});
}

TEST(GrowthTest, WriteWaitsUntilThePlacementIncludesNewNodes) {
  StorageCluster cluster(1, {.reserved_disk_bytes = 0}, 2);
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  cluster.is_placement_frozen = true;
  cluster.add_node();
  cluster.add_node();
  const Bytes content = make_random_bytes(1000, 1);
  auto store = cluster.open_store(0);
  std::future<SegmentRef> write = store->put_segment(content, Retention::kInput);
  ASSERT_EQ(write.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);

  cluster.is_placement_frozen = false;
  const std::array ranges = {SegmentRange{write.get(), 0, content.size()}};
  store.reset();
  cluster.stop_node(0);
  EXPECT_EQ(Bytes(cluster.open_store(1)->read_ranges(ranges)[0].bytes), content);
}

TEST_F(RepairTest, CountsUnrecoverableFragmentsOnlyOfUnreadableJobs) {
  start_cluster(5);
  for (const NodeId node : {1, 2, 3, 4}) cluster->stop_node(node);
  for (const NodeId node : {1, 2, 3, 4}) {
    fs::remove_all(cluster->get_directory(node));
    cluster->start_node(node);
  }
  // While no job needs these segments, they are the remains of interrupted writes.
  wait_for_redundancy();
  EXPECT_EQ(get_status(1).unrecoverable_fragment_count, 0);
  cluster->get_service(1).set_unreadable_jobs({kTestJobId});
  EXPECT_GT(get_status(1).unrecoverable_fragment_count, 0);
  EXPECT_FALSE(get_status(1).is_fully_redundant);
}

TEST_F(RepairTest, ProbeDistinguishesUnreachableFromLostSegments) {
  options.replacement_delay = 1h;
  start_cluster(5);
  const auto probe_segments = [&] { return cluster->open_store(0)->probe_segments(stored.segments); };
  for (const NodeId node : {1, 2, 3}) cluster->stop_node(node);
  EXPECT_EQ(probe_segments(), Readability::kReadable);
  cluster->stop_node(4);
  EXPECT_THROW(probe_segments(), UnavailableError);
  for (const NodeId node : {1, 2, 3, 4}) cluster->set_healthy(node, false);
  EXPECT_EQ(probe_segments(), Readability::kUnreachable);

  cluster->stop_node(0);
  for (NodeId node = 0; node < 5; ++node) {
    fs::remove_all(cluster->get_directory(node));
    cluster->set_healthy(node, true);
  }
  for (NodeId node = 0; node < 5; ++node) cluster->start_node(node);
  wait_for_redundancy();
  EXPECT_EQ(probe_segments(), Readability::kLost);
}

TEST_F(RepairTest, SmallAndLargeSegmentsSurviveTheSameLosses) {
  start_cluster(20);
  stored.write_segments(*cluster->open_store(0), std::vector<std::size_t>(20, 100));
  wait_for_redundancy();
  expect_readable_from(make_node_range(0, 10));
}

}  // namespace
}  // namespace dfamin::storage
