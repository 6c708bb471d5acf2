#include "node/redundancy_problems.h"

#include <gtest/gtest.h>

namespace dfamin {
namespace {

TEST(RedundancyProblemsTest, WideCopiesAreUncheckedWithoutACoordinator) {
  const auto report_no_problem = [](NodeId) { return std::string(); };
  ClusterView view;
  for (NodeId node_id = 0; node_id < 31; ++node_id) view.nodes[node_id] = {};
  EXPECT_EQ(find_wide_copy_problem(view, report_no_problem), "");

  for (const NodeId node_id : {31, 32}) view.nodes[node_id] = {};
  EXPECT_NE(find_wide_copy_problem(view, report_no_problem), "");

  view.coordinator = Coordinator{7, 1};
  EXPECT_EQ(find_wide_copy_problem(view, report_no_problem), "");
  EXPECT_EQ(find_wide_copy_problem(view, [](NodeId node_id) { return std::to_string(node_id); }), "7");
}

}  // namespace
}  // namespace dfamin
