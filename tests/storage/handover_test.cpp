// Fragments are freed on positive evidence only: a confirmed copy, or the knowledge of the writer.
#include <future>

#include "base/serialization.h"
#include "storage/fragment_handover.h"
#include "storage/protocol.h"
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr std::uint64_t kHugeSize = std::uint64_t{1} << 60;

/// Five nodes have the segments. Node 5 has joined since, and so has no slot in their stripe.
class SubstituteTest : public testing::Test {
 protected:
  static constexpr NodeId kOwner = 4;
  static constexpr NodeId kSubstitute = 5;

  void SetUp() override {
    stored.write_segments(*cluster.open_store(0));
    ASSERT_TRUE(wait_for_redundancy());
    cluster.add_node();
    ASSERT_TRUE(wait_for_redundancy());
    ASSERT_EQ(get_used_bytes(kSubstitute), 0);
    for (const SegmentRef& segment : stored.segments) slot_bytes += get_record_size(segment);
  }

  bool wait_for_redundancy() {
    return wait_until([&] { return cluster.is_fully_redundant(); });
  }
  bool wait_for_used_bytes(NodeId node, std::uint64_t size) {
    return wait_until([&] { return get_used_bytes(node) == size; });
  }
  std::uint64_t get_used_bytes(NodeId node) { return cluster.get_service(node).get_status().used_bytes; }

  void start_owner() {
    cluster.start_node(kOwner);
    cluster.set_healthy(kOwner, true);
  }

  /// Several passes of every node's repair.
  void wait_for_passes() const { std::this_thread::sleep_for(4 * cluster.options.repair_interval); }

  void expect_readable_from(const std::set<NodeId>& survivors) {
    for (NodeId node = 0; node <= kSubstitute; ++node) {
      if (!survivors.contains(node)) cluster.stop_node(node);
    }
    stored.expect_readable(*cluster.open_store(*survivors.begin()));
  }

  StorageCluster cluster{
      5, {.reserved_disk_bytes = 0, .replacement_delay = 100ms, .repair_interval = 300ms}, 1};
  StoredSegments stored;
  std::uint64_t slot_bytes = 0;
};

TEST_F(SubstituteTest, RebuildsTheFragmentsOfANodeThatStaysDown) {
  cluster.fail_node(kOwner);
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  expect_readable_from({0, kSubstitute});
}

TEST_F(SubstituteTest, FreesItsFragmentsWhenTheOwnerReturns) {
  cluster.fail_node(kOwner);
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  start_owner();
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, 0));
  EXPECT_EQ(cluster.get_service(kOwner).get_status().repaired_fragment_count, 0);
  expect_readable_from({0, kOwner});
}

TEST_F(SubstituteTest, KeepsItsFragmentsUntilAnEmptiedOwnerHasThem) {
  cluster.fail_node(kOwner);
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  fs::remove_all(cluster.get_directory(kOwner));
  cluster.options.reserved_disk_bytes = kHugeSize;
  start_owner();
  ASSERT_TRUE(
      wait_until([&] { return cluster.get_service(kOwner).get_status().missing_fragment_count > 0; }));
  wait_for_passes();
  EXPECT_EQ(get_used_bytes(kSubstitute), slot_bytes);

  cluster.options.reserved_disk_bytes = 0;
  start_owner();
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, 0));
  expect_readable_from({0, kOwner});
}

TEST_F(SubstituteTest, KeepsAFragmentThatIsCorruptOnTheOwner) {
  cluster.fail_node(kOwner);
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  const fs::path pack = cluster.get_directory(kOwner) / "7-0-0.pack";
  corrupt_byte(pack, fs::file_size(pack) - 1);
  cluster.options.reserved_disk_bytes = kHugeSize;
  start_owner();
  ASSERT_TRUE(wait_until([&] { return get_used_bytes(kSubstitute) < slot_bytes; }));
  wait_for_passes();
  EXPECT_GT(get_used_bytes(kSubstitute), 0);
  expect_readable_from({0, kOwner, kSubstitute});
}

TEST_F(SubstituteTest, OwnerKeepsItsFragmentsWhileTheLogStillNamesTheSubstitute) {
  cluster.fail_node(kOwner);
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  cluster.is_placement_frozen = true;
  start_owner();
  wait_for_passes();
  EXPECT_GE(get_used_bytes(kOwner), slot_bytes);
  EXPECT_EQ(get_used_bytes(kSubstitute), slot_bytes);
}

TEST_F(SubstituteTest, NodeConfirmsOnlyWhatTheSameLogAssignsToIt) {
  const SegmentRef& segment = stored.segments.back();
  const auto count_confirmed = [&](std::uint64_t digest) {
    std::vector<FragmentId> fragments;
    for (std::uint64_t index = 0; index < 5; ++index) fragments.push_back({kTestJobId, segment, index});
    ByteWriter request;
    request.write_value(digest);
    request.write_array(fragments);
    return cluster.get_transport(0)
               .call_method(kOwner, Lane::kBulk, kConfirmFragments, request.take_bytes(), 1min)
               .get()
               .size() /
           sizeof(FragmentId);
  };
  const std::uint64_t digest = cluster.load_placement().get_digest();
  EXPECT_EQ(count_confirmed(digest), 1);
  EXPECT_EQ(count_confirmed(digest + 1), 0);

  cluster.set_healthy(kOwner, false);  // It still runs, and has its fragments.
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  wait_for_passes();
  EXPECT_EQ(count_confirmed(cluster.load_placement().get_digest()), 0);
}

TEST_F(SubstituteTest, SurvivesAnOwnerThatKeepsFailing) {
  for (int outage = 0; outage < 12; ++outage) {
    cluster.fail_node(kOwner);
    std::this_thread::sleep_for(100ms + outage * 30ms);
    start_owner();
    std::this_thread::sleep_for(outage * 30ms);
  }
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, 0));
  EXPECT_EQ(cluster.get_service(kOwner).get_status().repaired_fragment_count, 0);
  expect_readable_from({0, kOwner});
}

TEST_F(SubstituteTest, NodeWithoutTheJobReserveTakesTheSlotOnceItHasSpace) {
  cluster.get_service(kSubstitute).set_job_reserve(kHugeSize);
  cluster.fail_node(kOwner);
  ASSERT_TRUE(wait_until([&] { return cluster.load_roster().full_nodes == std::set{kSubstitute}; }));
  wait_for_passes();
  EXPECT_EQ(get_used_bytes(kSubstitute), 0);
  cluster.get_service(kSubstitute).set_job_reserve(0);
  EXPECT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
}

TEST_F(SubstituteTest, MinFreeShareAppliesUntilTheOwnerIsRetired) {
  cluster.fail_node(kOwner);
  ASSERT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  cluster.stop_node(kSubstitute);
  fs::remove_all(cluster.get_directory(kSubstitute));
  cluster.options.min_free_disk_share = 1;
  cluster.start_node(kSubstitute);
  ASSERT_TRUE(
      wait_until([&] { return cluster.get_service(kSubstitute).get_status().missing_fragment_count > 0; }));
  wait_for_passes();
  EXPECT_EQ(get_used_bytes(kSubstitute), 0);
  cluster.retire_node(kOwner);
  EXPECT_TRUE(wait_for_used_bytes(kSubstitute, slot_bytes));
  EXPECT_TRUE(wait_for_redundancy());
}

TEST(ReplacedFleetTest, SegmentsSurviveTheReplacementOfAllNodes) {
  StorageCluster cluster(5, {.reserved_disk_bytes = 0, .replacement_delay = 100ms, .repair_interval = 1s}, 5);
  StoredSegments stored;
  for (NodeId node = 0; node < 5; ++node) {
    stored.write_segments(*cluster.open_store(node));
    cluster.fail_node(node);
    stored.write_segments(*cluster.open_store(cluster.add_node()));
    cluster.retire_node(node);
    ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  }
  for (const NodeId node : {5, 6}) cluster.stop_node(node);
  stored.expect_readable(*cluster.open_store(9));
}

TEST(ReplacedFleetTest, SegmentsOfATemporarilyLargerClusterSurviveAToleratedLoss) {
  StorageCluster cluster(5, {.reserved_disk_bytes = 0, .replacement_delay = 100ms, .repair_interval = 1s}, 3);
  for (int count = 0; count < 3; ++count) cluster.add_node();
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(7));
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  for (const NodeId node : {0, 1, 2}) {
    cluster.fail_node(node);
    cluster.retire_node(node);
  }
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  ASSERT_TRUE(cluster.open_store(7)->survey_segments(stored.segments).is_redundant);
  for (const NodeId node : {3, 4}) cluster.stop_node(node);
  stored.expect_readable(*cluster.open_store(7));
}

/// Nodes 1 and 2 of three have full disks.
class FailedWriteTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = 100'000;

  void SetUp() override {
    stored.write_segments(*cluster.open_store(0), {1, 5'000});
    ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
    restart_nodes({1, 2}, kHugeSize);
  }

  void restart_nodes(const std::set<NodeId>& nodes, std::uint64_t reserved_bytes) {
    cluster.options.reserved_disk_bytes = reserved_bytes;
    for (const NodeId node : nodes) cluster.start_node(node);
  }

  /// Returns once node 0 has a copy.
  std::future<SegmentRef> start_write(JobStore& store) {
    std::future<SegmentRef> write = store.put_segment(make_random_bytes(kSize, 1), Retention::kInput);
    EXPECT_TRUE(wait_until([&] { return count_copies(0) > 0; }));
    return write;
  }

  /// Also after the repair, which copies whatever remains.
  void expect_copy_count(const std::set<NodeId>& nodes, std::uint64_t count) {
    EXPECT_TRUE(wait_until([&] {
      return cluster.is_fully_redundant() &&
             std::ranges::all_of(nodes, [&](NodeId node) { return count_copies(node) == count; });
    }));
    stored.expect_readable(*cluster.open_store(0));
  }

  std::uint64_t count_copies(NodeId node) {
    return cluster.get_service(node).get_status().used_bytes / kSize;
  }

  StorageCluster cluster{3, {.reserved_disk_bytes = 0, .operation_timeout = 4s, .repair_interval = 1s}};
  StoredSegments stored;
};

TEST_F(FailedWriteTest, RepeatedWritesLeaveNothingUntilTheMajorityHasSpace) {
  const auto store = cluster.open_store(0);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THROW(start_write(*store).get(), UnavailableError);
    ASSERT_TRUE(wait_until([&] { return count_copies(0) == 0; }));
  }
  restart_nodes({1, 2}, 0);
  expect_copy_count({0, 1, 2}, 0);
  stored.write_segments(*store, {kSize});
}

TEST_F(FailedWriteTest, HolderThatWasDownDeletesItsCopyWhenItReturns) {
  const auto store = cluster.open_store(1);
  std::future<SegmentRef> write = start_write(*store);
  cluster.fail_node(0);
  store->abort_operations();
  EXPECT_THROW(write.get(), AbortedError);
  restart_nodes({0, 2}, 0);
  cluster.set_healthy(0, true);
  expect_copy_count({0, 2}, 0);
}

TEST_F(FailedWriteTest, WriteThatSucceedsLateKeepsOnlyItsAcknowledgedAttempt) {
  const auto store = cluster.open_store(0);
  std::future<SegmentRef> write = start_write(*store);
  restart_nodes({1, 2}, 0);
  stored.segments.push_back(write.get());
  stored.contents.push_back(make_random_bytes(kSize, 1));
  expect_copy_count({0, 1, 2}, 1);
}

class LateRecordTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = 100;

  LateRecordTest() {
    const PlacementLog placement = change_nodes(PlacementLog(), {0});
    for (const std::uint64_t segment_id : {1, 2}) {
      const WritePlan plan =
          plan_write(placement, {segment_id, kSize, Retention::kInput, 1, [](NodeId) { return true; }});
      fragments.push_back({kTestJobId, plan.segment});
      records.push_back(make_record(fragments.back(), make_random_bytes(kSize, segment_id)));
    }
  }

  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "fragments";
  std::vector<FragmentId> fragments;
  std::vector<Bytes> records;
};

TEST_F(LateRecordTest, StoredFragmentTakesNoFurtherSpace) {
  for (int start_count = 0; start_count < 2; ++start_count) {
    FragmentDisk disk(path, 0);
    disk.append_records(fragments[0].get_group(), std::vector{records[0], records[0]});
    disk.append_records(fragments[0].get_group(), records);
    EXPECT_EQ(disk.list_fragments(), fragments);
    EXPECT_EQ(disk.get_used_bytes(), records[0].size() + records[1].size());
  }
}

TEST_F(LateRecordTest, CorruptFragmentIsReplaced) {
  FragmentDisk disk(path, 0);
  disk.append_records(fragments[0].get_group(), records);
  corrupt_byte(fs::directory_iterator(path)->path(), records[0].size() - 1);
  disk.append_records(fragments[0].get_group(), records);
  Bytes payload;
  ASSERT_TRUE(disk.read_range({fragments[0], 0, kSize}, payload));
  EXPECT_EQ(payload, make_random_bytes(kSize, 1));
}

TEST_F(LateRecordTest, RecordOfADiscardedSegmentIsSkipped) {
  FragmentDisk disk(path, 0);
  disk.discard_segments(std::span(fragments).first(1));
  disk.append_records(fragments[0].get_group(), records);
  EXPECT_EQ(disk.list_fragments(), std::vector{fragments[1]});
  EXPECT_FALSE(disk.lacks_fragment(fragments[0]));
}

}  // namespace
}  // namespace dfamin::storage
