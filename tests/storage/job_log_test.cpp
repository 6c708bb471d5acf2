// The placement of a job that comes from another history of the cluster.
#include <gtest/gtest.h>

#include <random>

#include "base/former_placement.h"
#include "storage/locator.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

using Kind = PlacementEvent::Kind;

/// Appends 1 to 4 versions, each with random members among 40 nodes.
std::string extend_randomly(std::string encoded_log, std::mt19937& random) {
  for (unsigned count = 1 + random() % 4; count > 0; --count) {
    std::vector<PlacementEvent> events{{.kind = Kind::kAdoptMarginRule}};
    const NodeId node_count = 1 + random() % 40;
    for (NodeId node = 0; node < 40; ++node) {
      const bool is_member = node < node_count && (node == 0 || random() % 8 != 0);
      events.push_back({.kind = is_member ? Kind::kJoin : Kind::kLeave, .node = node, .domains = {0, node}});
    }
    encoded_log = PlacementLog(encoded_log).encode_extended(events);
  }
  return encoded_log;
}

WritePlan plan_segment(const PlacementLog& placement, std::uint64_t segment_id) {
  return plan_write(placement, {segment_id, 4 << 20, Retention::kResult, placement.get_topology().size(),
                                [](NodeId) { return true; }});
}

void expect_located(const PlacementLog& placement, const WritePlan& plan) {
  const std::vector<FragmentHolders> fragments = locate_fragments(placement, plan.segment);
  ASSERT_GE(fragments.size(), plan.holders.size());
  for (std::size_t index = 0; index < plan.holders.size(); ++index) {
    EXPECT_GT(std::ranges::count(fragments[index].holders, plan.holders[index]), 0);
    EXPECT_TRUE(placement.get_topology().contains(fragments[index].holders.back()));
  }
}

TEST(JobLogTest, LocatesTheSegmentsOfEachHistoryAndMovesThemToThePresentNodes) {
  for (unsigned seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::string common_log = extend_randomly({}, random);
    std::string encoded_log = extend_randomly(common_log, random);
    std::vector plans{plan_segment(PlacementLog(common_log), random()),
                      plan_segment(PlacementLog(encoded_log), random())};
    FormerPlacementsByJob former_placements;
    for (int adoption_count = 0; adoption_count < 2; ++adoption_count) {
      const std::string successor = extend_randomly(common_log, random);
      former_placements[kTestJobId] +=
          encode_former_placement({encoded_log, PlacementLog(successor).get_version()});
      plans.push_back(
          plan_segment(PlacementLog(successor, former_placements).get_job_log(kTestJobId), random()));
      encoded_log = extend_randomly(successor, random);
      const PlacementLog placement(encoded_log, former_placements);
      EXPECT_EQ(placement.get_job_log(kTestJobId).get_topology(), placement.get_topology());
      EXPECT_EQ(&placement.get_job_log(kTestJobId + 1), &placement);
      EXPECT_NE(placement.get_digest(), PlacementLog(encoded_log).get_digest());
      for (const WritePlan& plan : plans) expect_located(placement.get_job_log(kTestJobId), plan);
    }
  }
}

TEST(JobLogTest, SegmentOfAStripeThatTheLogLacksHasNoHolders) {
  const WritePlan plan = plan_segment(change_nodes(PlacementLog(), make_node_range(0, 62)), 1);
  ASSERT_EQ(get_locator(plan.segment).stripe_index, 1);
  EXPECT_TRUE(locate_fragments(change_nodes(PlacementLog(), {0}), plan.segment).empty());
}

}  // namespace
}  // namespace dfamin::storage
