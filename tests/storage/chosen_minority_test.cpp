// Above 31 nodes, a minority can hold most of a stripe. The wide copies survive it.
#include <gtest/gtest-spi.h>

#include "net/rpc.h"
#include "storage/protocol.h"
#include "storage/wide_copy.h"
#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
using enum WideCopyOutcome;

class ChosenMinorityTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 33;
  static constexpr NodeId kAddedCount = 15;

  void SetUp() override {
    ASSERT_TRUE(wait_until([&] { return cluster.is_fully_redundant(); }));
    stored.write_segments(*cluster.open_store(0), {1, 2, 5'000, 5'001, 200'000, 200'001, 300'003, 300'004});
    ASSERT_TRUE(wait_until([&] { return survey_segments(0).is_redundant; }));
    const std::vector<Stripe> stripes = cluster.load_placement().get_stripes(1);
    minority = stripes.at(1).list_holders();
    ASSERT_EQ(minority.size(), (kNodeCount - 1) / 2);
    survivor = stripes.at(0).list_holders().at(0);
  }

  SegmentSurvey survey_segments(NodeId node) {
    return cluster.open_store(node)->survey_segments(stored.segments);
  }

  /// Returns the worst outcome.
  WideCopyOutcome request_copies() {
    WideCopyRequest request;
    for (const StorageMember& member : cluster.get_members()) {
      if (member.is_member()) request.members.push_back(member.node);
      if (member.is_member() && member.is_healthy) request.healthy_members.push_back(member.node);
    }
    for (const SegmentRef& segment : stored.segments) request.segments.push_back({kTestJobId, segment});
    const auto reply = decode_message<WideCopyReply>(
        cluster.get_transport(survivor)
            .call_method(survivor, Lane::kBulk, kWriteWideCopies, encode_message(request), 5min)
            .get());
    obstacle = reply.obstacle;
    return std::ranges::max(reply.outcomes);
  }

  bool complete_copies() {
    return wait_until([&] { return request_copies() == kComplete; });
  }

  void replace_disks(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster.stop_node(node);
      std::filesystem::remove_all(cluster.get_directory(node));
    }
    for (const NodeId node : nodes) cluster.start_node(node);
  }

  std::vector<std::filesystem::path> list_wide_packs(NodeId node) const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(cluster.get_directory(node))) {
      if (entry.path().string().ends_with("-wide.pack")) paths.push_back(entry.path());
    }
    return paths;
  }

  /// Returns the number of data fragments of each code in which `node` has the last segment.
  std::set<unsigned> list_codes(NodeId node) {
    const FragmentId segment{kTestJobId, stored.segments.back()};
    const Bytes reply = cluster.get_transport(node)
                            .call_method(node, Lane::kBulk, kReadWideCopies,
                                         Bytes(std::as_bytes(std::span(&segment, 1))), 1min)
                            .get();
    std::set<unsigned> data_counts;
    for (ByteReader reader(reply); !reader.get_remaining().empty();) {
      const auto fragment = reader.read_value<FragmentId>();
      reader.read_bytes(get_fragment_size(fragment));
      data_counts.insert(fragment.get_wide_data_count());
    }
    return data_counts;
  }

  StorageCluster cluster{
      kNodeCount,
      {.reserved_disk_bytes = 0, .operation_timeout = 2min, .replacement_delay = 1h, .repair_interval = 3s},
      kAddedCount};
  StoredSegments stored;
  std::vector<NodeId> minority;  ///< All holders of one stripe.
  NodeId survivor = 0;
  std::string obstacle;
};

TEST_F(ChosenMinorityTest, SegmentsAreReadableWithoutAWholeStripe) {
  ASSERT_EQ(request_copies(), kComplete);
  for (const NodeId node : minority) cluster.fail_node(node);
  stored.expect_readable(*cluster.open_store(survivor));
  const SegmentSurvey survey = survey_segments(survivor);
  EXPECT_EQ(survey.get_readability(), Readability::kReadable);
  EXPECT_FALSE(survey.is_redundant);
  EXPECT_FALSE(survey.is_relocated);
  EXPECT_EQ(request_copies(), kIncomplete);
}

TEST_F(ChosenMinorityTest, EmptiedStripeAndCopiesAreRestored) {
  ASSERT_EQ(request_copies(), kComplete);
  replace_disks(minority);
  stored.expect_readable(*cluster.open_store(survivor));
  ASSERT_TRUE(complete_copies());
  ASSERT_TRUE(wait_until([&] { return survey_segments(survivor).is_redundant; }));

  // Now the fragments that were written again are needed.
  std::vector<NodeId> others = cluster.load_placement().get_stripes(1).at(0).list_holders();
  std::erase(others, survivor);
  replace_disks(others);
  stored.expect_readable(*cluster.open_store(survivor));
}

// A known issue of the README: the copy follows the acknowledgment.
TEST_F(ChosenMinorityTest, SegmentsSurviveBeforeTheirCopiesAreWritten) {
  replace_disks(minority);
  const Readability readability = survey_segments(survivor).get_readability();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(readability, Readability::kLost), "readability");
  EXPECT_EQ(request_copies(), kIncomplete);
}

TEST_F(ChosenMinorityTest, CopyOnNodesThatAreDownIsUnreachableAndNotLost) {
  ASSERT_EQ(request_copies(), kComplete);
  replace_disks(minority);
  std::vector<NodeId> others = cluster.load_placement().get_stripes(1).at(0).list_holders();
  std::erase(others, survivor);
  others.resize(4);
  for (const NodeId node : others) cluster.fail_node(node);
  EXPECT_EQ(survey_segments(survivor).get_readability(), Readability::kUnreachable);
  replace_disks(others);
  for (const NodeId node : others) cluster.set_healthy(node, true);
  EXPECT_EQ(survey_segments(survivor).get_readability(), Readability::kLost);
}

TEST_F(ChosenMinorityTest, OutcomeCountsTheMembersThatLackFragments) {
  for (const NodeId node : {minority[0], minority[1], minority[2]}) cluster.fail_node(node);
  EXPECT_EQ(request_copies(), kAwaitsNodes);
  cluster.start_node(minority[0]);
  cluster.get_service(minority[0]).set_job_reserve(UINT64_MAX / 2);
  cluster.set_healthy(minority[0], true);
  EXPECT_EQ(request_copies(), kIncomplete);
  EXPECT_NE(obstacle.find("no disk space"), std::string::npos) << obstacle;
  cluster.get_service(minority[0]).set_job_reserve(0);
  EXPECT_EQ(request_copies(), kComplete);
}

TEST_F(ChosenMinorityTest, CorruptFragmentIsNotDecodedAndIsWrittenAgain) {
  ASSERT_EQ(request_copies(), kComplete);
  const std::filesystem::path pack = list_wide_packs(survivor).at(0);
  corrupt_byte(pack, std::filesystem::file_size(pack) - 1);
  for (const NodeId node : minority) cluster.fail_node(node);
  stored.expect_readable(*cluster.open_store(survivor));
  EXPECT_TRUE(list_codes(survivor).empty());
  request_copies();
  EXPECT_EQ(list_codes(survivor), std::set{15U});
}

TEST_F(ChosenMinorityTest, CodeFollowsTheGrowthAndTheShrinkingOfTheCluster) {
  ASSERT_EQ(request_copies(), kComplete);
  cluster.add_node();
  ASSERT_TRUE(complete_copies());
  EXPECT_EQ(list_codes(kNodeCount), std::set{15U});
  for (NodeId count = 1; count < kAddedCount; ++count) cluster.add_node();
  ASSERT_TRUE(complete_copies());
  EXPECT_EQ(list_codes(survivor), std::set{22U});
  for (NodeId node = kNodeCount; node < kNodeCount + kAddedCount; ++node) cluster.remove_node(node);
  ASSERT_TRUE(complete_copies());
  EXPECT_EQ(list_codes(survivor), std::set{15U});
}

TEST_F(ChosenMinorityTest, CopiesAreDeletedWithTheirSegments) {
  ASSERT_EQ(request_copies(), kComplete);
  ASSERT_FALSE(list_wide_packs(survivor).empty());
  cluster.get_service(survivor).delete_ended_jobs({.complete_ids = {kTestJobId}});
  ASSERT_TRUE(wait_until([&] { return cluster.get_service(survivor).get_status().used_bytes == 0; }));
  request_copies();
  EXPECT_TRUE(list_wide_packs(survivor).empty());
}

}  // namespace
}  // namespace dfamin::storage
