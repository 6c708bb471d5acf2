// The segments of an unfinished job are deleted exactly if no checkpoint can name them.
#include <sys/stat.h>

#include "storage/live_segments.h"
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
using enum Retention;

constexpr std::array kRetentions = {kScratch, kResult, kSave, kCheckpoint};

class LiveSegmentsTest : public testing::Test {
 protected:
  SegmentRef plan_segment(Retention retention, std::uint32_t epoch_number, std::uint64_t segment_id,
                          NodeId first_usable_node = 0) const {
    const auto is_usable = [&](NodeId node) { return node >= first_usable_node; };
    return plan_write(placement, {segment_id, 1 << 20, retention, placement.get_topology().size(), is_usable,
                                  epoch_number})
        .segment;
  }

  bool is_garbage(const SegmentRef& segment, NodeId node = 0) const {
    const LiveSegmentsEncoder encoder(named, get_locator(segment).retention, placement);
    return LiveSegments(encoder.encode_for_node(node)).is_garbage(segment);
  }

  PlacementLog placement = change_nodes(PlacementLog(), make_node_range(0, 62));
  NamedSegments named{.job_id = kTestJobId, .epoch_number = 5, .latest_save_number = 8};
};

TEST_F(LiveSegmentsTest, OnlyAnEndedEpochLosesWhatIsNotNamed) {
  for (const Retention retention : {kScratch, kResult, kCheckpoint}) {
    named.segments = {plan_segment(retention, 3, 10)};
    EXPECT_FALSE(is_garbage(named.segments[0]));
    EXPECT_TRUE(is_garbage(plan_segment(retention, 4, 12)));
    for (const std::uint32_t epoch_number : {0, 5, 6, (1 << kEpochNumberBits) + 1})
      EXPECT_FALSE(is_garbage(plan_segment(retention, epoch_number, 8))) << epoch_number;
  }
}

TEST_F(LiveSegmentsTest, AbandonedAttemptOfANamedWriteIsGarbage) {
  named.segments = {plan_segment(kResult, 5, 10, /*first_usable_node=*/1)};
  ASSERT_EQ(get_locator(named.segments[0]).stripe_index + 0, 0);
  EXPECT_FALSE(is_garbage(named.segments[0]));
  EXPECT_TRUE(is_garbage(plan_segment(kResult, 5, 10)));
}

TEST_F(LiveSegmentsTest, SavesAndCheckpointsAreGarbageOnlyBeforeTheCommittedOne) {
  const auto plan_save = [&](std::uint64_t number) {
    return plan_segment(kSave, 5, number << kSaveNumberShift);
  };
  named.segments = {plan_save(2), plan_save(8), plan_segment(kCheckpoint, 5, 1)};
  for (const std::uint64_t number : {2, 8, 9}) EXPECT_FALSE(is_garbage(plan_save(number))) << number;
  for (const std::uint64_t number : {1, 7}) EXPECT_TRUE(is_garbage(plan_save(number))) << number;
  EXPECT_TRUE(is_garbage(plan_segment(kCheckpoint, 5, UINT64_MAX - 1)));
  EXPECT_TRUE(is_garbage(plan_segment(kCheckpoint, 5, 0)));
  EXPECT_FALSE(is_garbage(plan_segment(kCheckpoint, 5, 2)));
}

TEST_F(LiveSegmentsTest, NodeKeepsNamedSegmentsThatTheCoordinatorDoesNotKnowItToHold) {
  named.segments = {plan_segment(kScratch, 1, 10), plan_segment(kScratch, 1, 11)};
  const LiveSegmentsEncoder outdated_encoder(named, kScratch, PlacementLog());
  for (NodeId node = 0; node < 64; ++node) {
    for (const SegmentRef& segment : named.segments) {
      EXPECT_FALSE(is_garbage(segment, node));
      EXPECT_FALSE(LiveSegments(outdated_encoder.encode_for_node(node)).is_garbage(segment));
    }
  }
}

class GarbageTest : public testing::Test {
 protected:
  static constexpr std::size_t kSize = 200'001;

  /// Each node stores a whole copy.
  void write_segment(std::uint32_t epoch_number, Retention retention, bool is_kept) {
    const auto store = cluster.get_service(0).open_store(kTestJobId, epoch_number);
    store->set_save_number(1);
    Bytes content = make_random_bytes(kSize, ++write_count);
    const SegmentRef segment = store->put_segment(content, retention).get();
    if (!is_kept) return;
    kept.segments.push_back(segment);
    kept.contents.push_back(std::move(content));
  }

  std::uint64_t measure_disk_bytes(NodeId node) const {
    std::uint64_t bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(cluster.get_directory(node))) {
      struct stat status {};
      if (stat(entry.path().c_str(), &status) == 0) bytes += status.st_blocks * S_BLKSIZE;
    }
    return bytes;
  }

  bool stores_segments(NodeId node, std::size_t segment_count) {
    return measure_disk_bytes(node) / kSize == segment_count &&
           cluster.get_service(node).get_status().used_bytes / kSize == segment_count;
  }

  void retain_kept_segments() {
    cluster.get_service(0).retain_segments({kTestJobId, 2, 1, kept.segments}, kRetentions);
  }

  void restart_nodes() {
    for (NodeId node = 0; node < 3; ++node) cluster.start_node(node);
    ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  }

  /// Waits for the fragments in flight first.
  bool collect_until_stored(std::size_t segment_count) {
    if (!wait_until([&] { return cluster.is_fully_redundant(); })) return false;
    return wait_until([&] {
      retain_kept_segments();
      return std::ranges::all_of(std::array{0, 1, 2},
                                 [&](NodeId node) { return stores_segments(node, segment_count); });
    });
  }

  StorageCluster cluster{3, {.reserved_disk_bytes = 0, .repair_interval = 1s}};
  StoredSegments kept;
  std::size_t write_count = 0;
};

TEST_F(GarbageTest, FreesTheSpaceBetweenKeptRecordsWhichSurviveAppendsAndRestarts) {
  for (const Retention retention : kRetentions) {
    for (const bool is_kept : {false, true, false, false, true, false}) write_segment(1, retention, is_kept);
  }
  ASSERT_TRUE(collect_until_stored(8));
  for (const Retention retention : {kScratch, kResult}) {
    write_segment(2, retention, true);
    ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
    write_segment(1, retention, false);
  }
  ASSERT_TRUE(collect_until_stored(10));
  for (NodeId node = 0; node < 3; ++node)
    EXPECT_EQ(cluster.get_service(node).get_status().corrupt_fragment_count, 0);
  restart_nodes();
  for (NodeId node = 0; node < 3; ++node) {
    kept.expect_readable(*cluster.open_store(node));
    const StorageStatus status = cluster.get_service(node).get_status();
    EXPECT_EQ(status.corrupt_fragment_count + status.repaired_fragment_count, 0);
    EXPECT_TRUE(stores_segments(node, 10));
  }
}

TEST_F(GarbageTest, RepairDoesNotRestoreGarbageFromANodeThatMissedItsDeletion) {
  for (const bool is_kept : {false, true}) write_segment(1, kScratch, is_kept);
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  cluster.stop_node(2);
  retain_kept_segments();
  ASSERT_TRUE(wait_until([&] { return stores_segments(0, 1) && stores_segments(1, 1); }));
  cluster.start_node(2);
  cluster.renew_registration(2);
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  EXPECT_TRUE(stores_segments(0, 1));
  EXPECT_TRUE(collect_until_stored(1));
}

TEST(JobReserveTest, TakeoverWaitsForTheSpaceOfAcceptedJobs) {
  StorageCluster cluster(5, {.reserved_disk_bytes = 0, .repair_interval = 1s});
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0), {200'000});
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  StorageService& service = cluster.get_service(0);
  const std::uint64_t used_bytes = service.get_status().used_bytes;
  service.set_job_reserve(std::uint64_t{1} << 60);
  for (const NodeId node : {3, 4}) {
    cluster.fail_node(node);
    cluster.remove_node(node);
  }
  ASSERT_TRUE(wait_until(
      [&] { return service.get_status().redundancy_obstacle.starts_with("the disk is too full"); }));
  EXPECT_EQ(service.get_status().used_bytes, used_bytes);
  service.set_job_reserve(0);
  ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
  EXPECT_GT(service.get_status().used_bytes, used_bytes);
}

}  // namespace
}  // namespace dfamin::storage
