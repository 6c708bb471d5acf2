// What storage reports about redundancy and removed nodes is true.
#include <fcntl.h>
#include <sys/stat.h>

#include "base/file.h"
#include "storage/protocol.h"
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

class RedundancyTest : public testing::Test {
 protected:
  void start_cluster(unsigned node_count, unsigned max_added_count = 0) {
    cluster.emplace(node_count, options, max_added_count);
    stored.write_segments(*cluster->open_store(0));
    ASSERT_TRUE(wait_for_redundancy());
  }

  bool wait_for_redundancy() {
    return wait_until([&] { return cluster->is_fully_redundant(); });
  }

  SegmentSurvey survey_segments(NodeId node) {
    return cluster->open_store(node)->survey_segments(stored.segments);
  }
  StorageStatus get_status(NodeId node) { return cluster->get_service(node).get_status(); }

  StorageOptions options{.reserved_disk_bytes = 0, .repair_interval = 1s};
  std::optional<StorageCluster> cluster;
  StoredSegments stored;
};

TEST_F(RedundancyTest, SecondMinorityIsSurvivedOnceTheFirstIsReplaced) {
  options.replacement_delay = 100ms;
  start_cluster(7, 3);
  for (const NodeId node : {4, 5, 6}) cluster->fail_node(node);
  ASSERT_TRUE(wait_until([&] { return cluster->load_roster().suspended_nodes.size() == 3; }));
  const std::string expected_obstacle = "fragments are assigned to nodes that are down";
  ASSERT_TRUE(wait_until([&] { return get_status(0).redundancy_obstacle == expected_obstacle; }));
  std::this_thread::sleep_for(options.repair_interval);
  EXPECT_EQ(get_status(0).redundancy_obstacle, expected_obstacle);
  for (const NodeId node : {4, 5, 6}) {
    cluster->add_node();
    cluster->retire_node(node);
  }
  ASSERT_TRUE(wait_for_redundancy());
  stored.write_segments(*cluster->open_store(0));
  ASSERT_TRUE(wait_for_redundancy());
  EXPECT_TRUE(survey_segments(0).is_redundant);
  for (const NodeId node : {0, 1, 2}) cluster->stop_node(node);
  stored.expect_readable(*cluster->open_store(3));
}

TEST_F(RedundancyTest, SurveyNamesTheNodesWithoutWhichAToleratedLossIsFatal) {
  start_cluster(5);
  cluster->fail_node(4);
  EXPECT_TRUE(survey_segments(0).is_redundant);
  cluster->fail_node(3);
  const SegmentSurvey survey = survey_segments(0);
  EXPECT_FALSE(survey.is_redundant);
  EXPECT_EQ(survey.get_readability(), Readability::kReadable);
  EXPECT_EQ(survey.awaited_nodes, (std::set<NodeId>{3, 4}));
}

TEST_F(RedundancyTest, DataOfARemovedNodeIsUnreachableUntilItIsDrained) {
  start_cluster(1, 1);
  cluster->fail_node(0);
  cluster->add_node();
  cluster->remove_node(0);
  ASSERT_TRUE(wait_until([&] { return !get_status(1).drained_nodes.empty(); }));
  EXPECT_EQ(survey_segments(1).get_readability(), Readability::kUnreachable);

  std::vector<StorageMember> members = cluster->get_members();
  members[0].is_drained = true;
  cluster->get_service(1).set_members(members);
  EXPECT_EQ(survey_segments(1).get_readability(), Readability::kLost);
}

TEST_F(RedundancyTest, FragmentsAreNotRelocatedWhileTheirNewHolderIsSilent) {
  start_cluster(3, 1);
  cluster->stop_node(cluster->add_node());
  cluster->remove_node(0);
  ASSERT_TRUE(wait_until([&] { return survey_segments(1).awaited_nodes == std::set<NodeId>{3}; }));
  EXPECT_FALSE(survey_segments(1).is_relocated);
  cluster->start_node(3);
  ASSERT_TRUE(wait_until([&] { return survey_segments(1).is_relocated; }));
  for (const NodeId node : {0, 1, 2}) cluster->stop_node(node);
  stored.expect_readable(*cluster->open_store(3));
}

TEST_F(RedundancyTest, SilentRemovedNodeIsNamedAndRebuiltWithoutIt) {
  options.operation_timeout = 4s;
  start_cluster(5);
  cluster->pause_node(4);
  cluster->remove_node(4);
  for (NodeId node = 0; node < 4; ++node)
    ASSERT_TRUE(wait_until([&] { return get_status(node).drained_nodes == std::vector<NodeId>{4}; }));
  EXPECT_TRUE(
      wait_until([&] { return get_status(0).redundancy_obstacle.starts_with("node 4 does not answer"); }));
  EXPECT_TRUE(survey_segments(0).is_relocated);
}

TEST_F(RedundancyTest, WriteWaitsUntilItCanSurviveAToleratedLoss) {
  options.replacement_delay = 100ms;
  start_cluster(5);
  for (const NodeId node : {3, 4}) cluster->fail_node(node);
  for (const NodeId node : {1, 2}) cluster->remove_node(node);
  ASSERT_TRUE(wait_until([&] { return cluster->load_roster().topology.size() == 1; }));
  ASSERT_TRUE(wait_until(
      [&] { return get_status(0).redundancy_obstacle == "fragments are assigned to nodes that are down"; }));
  std::future<SegmentRef> write =
      cluster->open_store(0)->put_segment(make_random_bytes(1000, 1), Retention::kInput);
  ASSERT_EQ(write.wait_for(500ms), std::future_status::timeout);

  cluster->start_node(3);
  cluster->set_healthy(3, true);
  stored = {{write.get()}, {make_random_bytes(1000, 1)}};
  for (const NodeId node : {0, 1, 2}) cluster->stop_node(node);
  stored.expect_readable(*cluster->open_store(3));
}

TEST_F(RedundancyTest, DeletedDirectoryIsRebuiltWithoutARead) {
  start_cluster(3);
  fs::rename(cluster->get_directory(2), cluster->get_directory(2).string() + ".deleted");
  ASSERT_TRUE(wait_until([&] { return get_status(2).repaired_fragment_count >= stored.segments.size(); }));
  ASSERT_TRUE(wait_for_redundancy());
  for (const NodeId node : {0, 1}) cluster->stop_node(node);
  stored.expect_readable(*cluster->open_store(2));
}

TEST_F(RedundancyTest, FailingDiskOfAnIdleNodeIsReported) {
  const TemporaryDirectory root;
  const fs::path directory = root.get_path() / "data";
  options.probed_directories = {directory};
  start_cluster(1);
  fs::create_symlink(directory, directory);
  ASSERT_TRUE(wait_until([&] { return !get_status(0).disk_error.empty(); }));
  EXPECT_FALSE(get_status(0).is_fully_redundant);
  EXPECT_FALSE(survey_segments(0).is_redundant);
  fs::remove(directory);
  EXPECT_TRUE(wait_for_redundancy());
}

TEST_F(RedundancyTest, HungReadOfAPackIsReportedAlthoughWritesComplete) {
  start_cluster(1);
  const fs::path pack = cluster->get_directory(0) / "99-0-0.pack";
  cluster->stop_node(0);
  ASSERT_EQ(mkfifo(pack.c_str(), S_IRWXU), 0);  // Opening it blocks until it has a writer.
  cluster->options.operation_timeout = 1s;
  cluster->start_node(0);
  EXPECT_TRUE(wait_until([&] { return get_status(0).disk_error.starts_with("a read of " + pack.string()); }));
  const File writer(pack, O_RDWR);
  fs::remove(pack);
  EXPECT_TRUE(wait_for_redundancy());
}

TEST_F(RedundancyTest, CheckpointInPacksThatStayUnreadableIsLostUnlessTheInputIsUnreadable) {
  start_cluster(1);
  const auto open_store = [&] { return cluster->get_service(0).open_store(kTestJobId, /*epoch_number=*/1); };
  const SegmentRef segment = open_store()->put_segment(make_random_bytes(100, 1), Retention::kScratch).get();
  const auto is_lost = [&] {
    try {
      open_store()->read_ranges(std::array{SegmentRange{segment, 0, segment.size}});
    } catch (const LostSegmentError&) {
      return true;
    } catch (const UnavailableError&) {
      return false;
    }
    throw std::logic_error("the segment is readable");
  };
  cluster->stop_node(0);
  const fs::path pack = cluster->get_directory(0) / "7-1-0.pack";
  ASSERT_TRUE(fs::remove(pack));
  fs::create_symlink(pack, pack);
  cluster->options.operation_timeout = 3s;
  cluster->start_node(0);
  EXPECT_TRUE(wait_until(is_lost));
  cluster->get_service(0).set_unreadable_jobs({kTestJobId});
  EXPECT_FALSE(is_lost());
}

TEST(QueueLimitTest, SilentHolderIsSentOnlyAShareOfTheMemoryLimit) {
  constexpr std::uint64_t kMemoryLimit = 16 << 20;
  std::atomic<std::uint64_t> received_bytes = 0;
  StorageCluster cluster(
      3, {.memory_limit_bytes = kMemoryLimit, .reserved_disk_bytes = 0, .operation_timeout = 10min});
  cluster.stop_node(2);
  cluster.get_transport(2).register_handler(
      kWriteFragment,
      [&](NodeId, const Bytes& record, const Responder&) { received_bytes += record.size(); });
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0), std::vector<std::size_t>(64, 128 << 10));
  EXPECT_LE(received_bytes, kMemoryLimit / 8);
  stored.expect_readable(*cluster.open_store(1));
}

TEST(QueueLimitTest, HolderThatRefusedAFragmentIsAskedToRepair) {
  std::atomic<bool> is_repair_requested = false;
  StorageCluster cluster(3, {.reserved_disk_bytes = 0, .repair_interval = 1s});
  cluster.stop_node(2);
  cluster.get_transport(2).register_handler(
      kWriteFragment, [](NodeId, const Bytes&, const Responder& responder) {
        responder.send_reply(Bytes(1, static_cast<std::byte>(WriteRefusal::kQueueFull)));
      });
  cluster.get_transport(2).register_handler(
      kRequestRepair, [&](NodeId, const Bytes&, const Responder&) { is_repair_requested = true; });
  StoredSegments().write_segments(*cluster.open_store(0), {1000});
  EXPECT_TRUE(wait_until([&] { return is_repair_requested.load(); }));
}

TEST(QueueLimitTest, WritesWaitForFullDiskQueues) {
  // Each queue has room for one fragment, and each read for one reconstruction.
  StorageCluster cluster(5, {.memory_limit_bytes = 1 << 10, .reserved_disk_bytes = 0});
  std::vector<StoredSegments> stored(5);
  std::vector<std::future<void>> writers;
  writers.reserve(stored.size());
  for (NodeId node = 0; node < stored.size(); ++node) {
    writers.push_back(std::async(std::launch::async, [&, node] {
      stored[node].write_segments(*cluster.open_store(node), std::vector<std::size_t>(6, 100'000));
    }));
  }
  for (std::future<void>& writer : writers) writer.get();
  for (const NodeId node : {3, 4}) cluster.stop_node(node);
  for (const StoredSegments& segments : stored) segments.expect_readable(*cluster.open_store(0));
}

}  // namespace
}  // namespace dfamin::storage
