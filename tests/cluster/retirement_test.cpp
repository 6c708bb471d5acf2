#include "cluster/membership/retirement.h"

#include <random>

#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A view to which the plan is applied after each event, as if five failure timeouts had passed.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(std::size_t node_count) {
    for (NodeId node_id = 0; node_id < node_count; ++node_id) view_.nodes[node_id].alive = true;
    apply_plan();
  }

  void add_node() { start_node(view_.nodes.size()); }

  void start_node(NodeId node_id) {
    view_.nodes[node_id] = {.alive = true};
    std::erase(lost_nodes_, node_id);
    apply_plan();
  }

  void stop_node(NodeId node_id) {
    view_.nodes.at(node_id).alive = false;
    lost_nodes_.push_back(node_id);
    apply_plan();
  }

  void remove_node(NodeId node_id) {
    view_.nodes.at(node_id) = {.removed = true};
    std::erase(lost_nodes_, node_id);
    apply_plan();
  }

  const std::set<NodeId>& get_retired_nodes() const { return view_.retirement.value().retired_nodes; }
  bool is_peak_even() const { return view_.retirement.value().is_peak_even; }
  std::vector<NodeId> list_live_nodes() const { return view_.get_healthy_node_ids(); }
  std::size_t count_members() const { return list_live_nodes().size() + lost_nodes_.size(); }

 private:
  void apply_plan() {
    view_.retirement = plan_retirement(view_, lost_nodes_);
    for (const NodeId node_id : get_retired_nodes()) {
      view_.nodes.at(node_id).retired = true;
      std::erase(lost_nodes_, node_id);
    }
  }

  ClusterView view_;
  std::vector<NodeId> lost_nodes_;
};

TEST(RetirementTest, OutageAloneRetiresOnlyTheMemberAboveAnOddCount) {
  for (const std::size_t node_count : {3, 4, 5, 12, 31, 400}) {
    SimulatedCluster cluster(node_count);
    for (NodeId node_id = 0; 2 * (node_id + 1) < node_count; ++node_id) cluster.stop_node(node_id);
    EXPECT_EQ(cluster.get_retired_nodes(), node_count % 2 == 0 ? std::set<NodeId>{0} : std::set<NodeId>{});
  }
}

TEST(RetirementTest, AdditionRetiresTheLongestOutageUntilThatNodeReturns) {
  SimulatedCluster cluster(5);
  cluster.stop_node(3);
  cluster.stop_node(1);
  cluster.add_node();
  EXPECT_THAT(cluster.get_retired_nodes(), ElementsAre(3));
  cluster.start_node(3);
  EXPECT_THAT(cluster.get_retired_nodes(), ElementsAre(1));
  cluster.start_node(1);
  EXPECT_THAT(cluster.get_retired_nodes(), IsEmpty());
}

TEST(RetirementTest, RemovalOfAMemberLowersTheMinimumAndThatOfARetiredNodeDoesNot) {
  SimulatedCluster cluster(5);
  cluster.stop_node(0);
  cluster.add_node();
  cluster.remove_node(0);
  cluster.stop_node(1);
  EXPECT_THAT(cluster.get_retired_nodes(), IsEmpty());
  cluster.remove_node(2);
  EXPECT_THAT(cluster.get_retired_nodes(), ElementsAre(1));
}

TEST(RetirementTest, EvenPeakOutlastsARetirementButNoRemoval) {
  SimulatedCluster cluster(6);
  cluster.stop_node(0);
  cluster.stop_node(1);
  EXPECT_TRUE(cluster.is_peak_even());
  cluster.remove_node(0);
  EXPECT_FALSE(cluster.is_peak_even());
  cluster.add_node();
  EXPECT_THAT(cluster.get_retired_nodes(), ElementsAre(1));
  EXPECT_FALSE(cluster.is_peak_even());
}

TEST(RetirementTest, FirstRecordCountsTheMembersThatAreDown) {
  ClusterView view;
  for (NodeId node_id = 0; node_id < 5; ++node_id) view.nodes[node_id].alive = node_id >= 2;
  EXPECT_EQ(plan_retirement(view, {0, 1}), (RetirementRecord{.min_member_count = 5}));
}

TEST(RetirementTest, OnlyStableMembersRaiseThePeak) {
  ClusterView view{.retirement = RetirementRecord{.min_member_count = 11}};
  for (NodeId node_id = 0; node_id < 13; ++node_id) view.nodes[node_id].alive = true;
  EXPECT_EQ(plan_retirement(view, {}, /*stable_count=*/12).min_member_count, 11);
  EXPECT_EQ(plan_retirement(view, {}, /*stable_count=*/13).min_member_count, 13);
}

TEST(RetirementTest, LiveMajorityOutlastsThreeReplacementsOfEveryNode) {
  std::mt19937 generator(1);
  for (std::size_t node_count = 3; node_count <= 40; ++node_count) {
    SimulatedCluster cluster(node_count);
    for (std::size_t replacement = 0; replacement < 3 * node_count; ++replacement) {
      const bool is_added_first = generator() % 2 == 0;
      if (is_added_first) cluster.add_node();
      const std::size_t member_count = cluster.count_members();
      cluster.stop_node(cluster.list_live_nodes().at(generator() % node_count));
      ASSERT_GT(2 * cluster.list_live_nodes().size(), member_count) << node_count << " nodes";
      if (!is_added_first) cluster.add_node();
      ASSERT_LE(cluster.count_members(), node_count | 1);
    }
  }
}

TEST_F(ClusterTest, ReplacedNodeLosesItsVoteAndRegainsItOnItsReturn) {
  start_cluster(3);
  put_with_retries(get_etcd(0), "key", "value");
  stop_node(0);
  start_node(add_node());
  const auto get_voters = [&] { return get_voter_record(*get_node(3).get_view()).current; };
  ASSERT_TRUE(wait_until([&] { return get_voters() == std::set<NodeId>{1, 2, 3}; }));
  EXPECT_TRUE(get_node(3).get_view()->nodes.at(0).retired);

  start_node(0);
  wait_until_settled();
  EXPECT_TRUE(wait_until([&] { return get_voters().size() == 4; }));
  EXPECT_FALSE(get_node(3).get_view()->nodes.at(0).retired);
  EXPECT_EQ(connect_member(0).get_key("key").value().value, "value");
}

}  // namespace
}  // namespace dfamin
