#include "node/redundancy_problems.h"

#include <gmock/gmock.h>

#include "tests/job/test_view.h"

namespace dfamin {
namespace {

TEST(VoterConcentrationTest, IsReportedWhileAToleratedLossWouldTakeMostVoters) {
  const auto find_problem = [](NodeId running_count, const std::set<NodeId>& voter_ids) {
    ClusterView view = make_view(15);
    for (auto& [node_id, node] : view.nodes) {
      node.address.host = std::to_string(node_id);
      node.zone = std::to_string(node_id / 5);
      node.alive = node_id < running_count;
      node.voter = voter_ids.contains(node_id);
    }
    return find_voter_concentration(view).value_or("");
  };
  EXPECT_EQ(find_problem(14, {0, 1, 2, 5, 6, 7, 10, 11, 12}), "");
  EXPECT_THAT(find_problem(10, {0, 1, 2, 3, 4, 5, 6, 7, 8}), testing::HasSubstr("5 of the 9"));
}

}  // namespace
}  // namespace dfamin
