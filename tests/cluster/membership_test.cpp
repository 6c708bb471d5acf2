#include "cluster/provisioning/cluster_admin.h"
#include "etcd/client/etcd_admin.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

class MembershipTest : public ClusterTest {
 protected:
  Coordinator wait_for_successor(NodeId observer, const Coordinator& predecessor) {
    std::optional<Coordinator> coordinator;
    EXPECT_TRUE(wait_until([&] {
      coordinator = get_node(observer).get_view()->coordinator;
      return coordinator && coordinator->fencing_token > predecessor.fencing_token;
    }));
    return coordinator.value();
  }
};

TEST_F(MembershipTest, FencesAReplacedCoordinator) {
  start_cluster(3);
  const Coordinator first = wait_for_successor(0, {});
  const NodeId observer = (first.node_id + 1) % 3;
  EXPECT_TRUE(get_etcd(observer).commit_transaction({{first.get_fence()}}).succeeded);
  stop_node(first.node_id);
  const Coordinator second = wait_for_successor(observer, first);
  EXPECT_FALSE(get_node(observer).get_view()->is_healthy(first.node_id));
  EXPECT_FALSE(get_etcd(observer).commit_transaction({{first.get_fence()}}).succeeded);
  EXPECT_TRUE(get_etcd(observer).commit_transaction({{second.get_fence()}}).succeeded);
}

TEST_F(MembershipTest, ResignationPassesTheRoleToAnotherNode) {
  start_cluster(2);
  const Coordinator first = wait_for_successor(0, {});
  get_node(first.node_id).resign_coordinator(1h);
  EXPECT_NE(wait_for_successor(0, first).node_id, first.node_id);
}

TEST_F(MembershipTest, SurvivesTheLossOfAllLeases) {
  start_cluster(3);
  const Coordinator first = wait_for_successor(0, {});
  for (const KeyValue& entry : get_etcd(0).get_prefix(get_lease_prefix(get_program_version())).entries)
    get_etcd(0).revoke_lease(entry.lease, 5s);
  wait_for_successor(0, first);
  wait_until_settled();
  EXPECT_EQ(get_node(0).get_view()->nodes.at(1).incarnation, get_node(1).get_incarnation());
}

TEST_F(MembershipTest, ReplacesAVoterThatIsGone) {
  start_cluster(10);
  EXPECT_FALSE(get_node(0).get_view()->nodes.at(9).voter);
  stop_node(4);
  const std::set<NodeId> expected_voters{0, 1, 2, 3, 5, 6, 7, 8, 9};
  EXPECT_TRUE(
      wait_until([&] { return get_voter_record(*get_node(0).get_view()).current == expected_voters; }));

  start_node(4);
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(NodeFiles(get_config(4)).etcd_directory); }));
  wait_until_settled();
  EXPECT_EQ(get_node(4).get_view()->desired_voters, expected_voters);
}

TEST_F(MembershipTest, NodeFindsTheClusterAfterAllItsSeedsWereRemoved) {
  start_cluster(1);
  get_etcd(0).put_key("job", "accepted");
  ASSERT_EQ(add_node(), 1U);
  const std::string original_config = read_file(get_directory().get_node_config_file(1));
  ASSERT_EQ(add_node(), 2U);
  start_node(2);
  wait_until_settled();

  ClusterAdmin admin = make_admin();
  EXPECT_THROW(admin.remove_node(0, 0s), UnavailableError);
  get_etcd(2).put_key(make_node_key(kDrainedPrefix, 0), "");
  admin.remove_node(0, 60s);
  stop_node(0);
  wait_until_settled();
  EXPECT_THROW(admin.remove_node(2, 60s), InvalidInputError);
  EXPECT_THROW(admin.remove_node(7, 60s), InvalidInputError);

  write_file_atomically(get_directory().get_node_config_file(1), original_config);
  start_node(1);
  EXPECT_TRUE(wait_until([&] {
    return get_voter_record(*get_node(1).get_view()).current == std::set<NodeId>{1, 2};
  }));
  EXPECT_EQ(get_etcd(1).get_key("job")->value, "accepted");
}

TEST_F(MembershipTest, RefusesTheDataDirectoryOfAnotherNode) {
  start_cluster(2);
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(NodeFiles(get_config(0)).state); }));
  stop_all_nodes();
  std::filesystem::remove_all(get_config(1).data_directory);
  std::filesystem::rename(get_config(0).data_directory, get_config(1).data_directory);
  EXPECT_THROW(start_node(1), InvalidInputError);
}

}  // namespace
}  // namespace dfamin
