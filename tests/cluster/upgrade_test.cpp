#include "cluster/membership/upgrade.h"

#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

constexpr const char* kNextVersion = "10.0.0";

NodeInfo make_node(const std::string& version, bool NodeInfo::*flag = nullptr) {
  NodeInfo node;
  node.version = version;
  if (flag != nullptr) node.*flag = true;
  return node;
}

ClusterView make_view(const std::vector<NodeInfo>& nodes) {
  ClusterView view{.revision = 1, .version = "0.9.0"};
  for (const NodeInfo& node : nodes) view.nodes.emplace(view.nodes.size(), node);
  return view;
}

TEST(UpgradeRuleTest, NeedsANewerMajorityAndNoRunningNodeOfTheClusterVersion) {
  const NodeInfo upgraded = make_node("0.10.0", &NodeInfo::standby);
  const NodeInfo stopped = make_node("0.9.0");
  EXPECT_TRUE(is_upgrade_due(make_view({upgraded, upgraded, stopped}), "0.10.0"));
  EXPECT_TRUE(is_upgrade_due(make_view({upgraded, make_node("0.9.0", &NodeInfo::removed)}), "0.10.0"));
  EXPECT_FALSE(is_upgrade_due(make_view({upgraded, stopped}), "0.10.0"));
  EXPECT_FALSE(
      is_upgrade_due(make_view({upgraded, upgraded, make_node("0.9.0", &NodeInfo::alive)}), "0.10.0"));
  EXPECT_FALSE(is_upgrade_due(make_view({upgraded, upgraded, stopped}), "0.11.0"));
  EXPECT_FALSE(is_upgrade_due(make_view({make_node("0.8.0", &NodeInfo::standby)}), "0.8.0"));
  EXPECT_FALSE(is_upgrade_due({}, "0.10.0"));
}

TEST(UpgradeRuleTest, VotersWithoutStoredRecordsFollowOnlyAHistoryThatCoversTheirIds) {
  const VoterList grown{.revision = 20, .addresses = {{.id = 2}, {.id = 0}, {.id = 1}}};
  for (const Generation generation : {Generation{}, Generation{1, 7}}) {
    VoterList upgraded{.revision = 30, .addresses = {{.id = 0}}, .history = {generation, {1, {5}}}};
    upgraded.history.member_changes.node_id_count = 1;
    EXPECT_FALSE(upgraded.supersedes(grown));
    upgraded.history.member_changes.node_id_count = 3;
    EXPECT_TRUE(upgraded.supersedes(grown));
  }
}

class UpgradeTest : public ClusterTest {
 protected:
  void restart_on_standby(NodeId node_id, const std::string& version) {
    stop_node(node_id);
    start_node(node_id, version);
    EXPECT_TRUE(wait_until([&] {
      const auto view = get_node(node_id).get_view();
      return view->nodes.contains(node_id) && view->nodes.at(node_id).standby &&
             view->nodes.at(node_id).version == version && view->coordinator &&
             !view->is_coordinator(node_id);
    }));
  }
};

TEST_F(UpgradeTest, ClusterAdvancesWhenTheLastOldNodeStopsAndNeverReturns) {
  start_cluster(3);
  restart_on_standby(0, kNextVersion);
  restart_on_standby(1, kNextVersion);
  EXPECT_EQ(fetch_view(get_etcd(0)).version, get_program_version());
  EXPECT_THAT(fetch_view(get_etcd(0)).get_healthy_node_ids(), testing::ElementsAre(2));

  stop_node(2);
  wait_until_settled();
  EXPECT_EQ(get_node(0).get_view()->version, kNextVersion);

  restart_on_standby(2, get_program_version());
  EXPECT_THAT(fetch_view(get_etcd(2)).get_healthy_node_ids(), testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace dfamin
