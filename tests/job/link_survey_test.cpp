#include "job/scheduler/link_survey.h"

#include <gmock/gmock.h>

#include "tests/support/test_network.h"

namespace dfamin {
namespace {

TEST(LinkSurveyTest, FindsTheSmallerSideOfACutFromOneLink) {
  const std::vector<NodeId> node_ids = {0, 1, 2, 3, 4, 5};
  TestNetwork network(node_ids.size());
  for (const NodeId node_id : node_ids) register_survey_handlers(network.get_transport(node_id));
  for (const NodeId left : {1, 2}) {
    for (const NodeId right : {3, 4, 5}) {
      network.get_transport(left).remove_peer(right);
      network.get_transport(right).remove_peer(left);
    }
  }
  EXPECT_THAT(find_smaller_side(network.get_transport(0), node_ids, 2, 5), testing::ElementsAre(1, 2));
  EXPECT_THAT(find_smaller_side(network.get_transport(0), node_ids, 3, 1), testing::ElementsAre(1, 2));
}

class StalledLinkTest : public testing::Test {
 protected:
  StalledLinkTest() {
    for (NodeId node_id = 0; node_id < 100; ++node_id) reports[node_id] = {};
  }

  std::map<NodeId, WorkerReport> reports;
};

TEST_F(StalledLinkTest, FindsTheCommonEndOfLinksInBothDirections) {
  reports[7].stalled_peers = {1, 2};
  reports[3].stalled_peers = {7, 8};
  EXPECT_THAT(find_poorly_connected_nodes(reports), testing::ElementsAre(7));
}

TEST_F(StalledLinkTest, IgnoresLinksToNodesWithoutAReport) {
  reports[7].stalled_peers = {100, 101, 102};
  EXPECT_THAT(find_poorly_connected_nodes(reports), testing::IsEmpty());
}

TEST_F(StalledLinkTest, FindsNoNodeIfManyAreAffected) {
  for (const NodeId node_id : {7, 8, 9}) reports[node_id].stalled_peers = {1, 2, 3, 4};
  EXPECT_THAT(find_poorly_connected_nodes(reports), testing::IsEmpty());
}

}  // namespace
}  // namespace dfamin
