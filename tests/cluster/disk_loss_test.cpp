// With plain etcd, each scenario here that alters a disk loses an acknowledged write.
#include "etcd/client/etcd_admin.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/supervisor/identity_marker.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

enum class DiskFault { kEmptyData, kReinstalled, kOldData, kOldWholeDisk };

class DiskTest : public ClusterTest {
 protected:
  /// The node's next start finds a valid marker from another boot.
  void simulate_reboot(NodeId node_id) {
    const NodeFiles files(get_config(node_id));
    mark_etcd_directory(files);
    nlohmann::json identity = read_state_file(files.marker_identity).value();
    identity["boot_id"] = "previous";
    write_state_file(files.marker_identity, identity);
  }

  void back_up_node(NodeId node_id) {
    stop_node(node_id);
    fs::copy(get_config(node_id).data_directory, get_backup_directory(), fs::copy_options::recursive);
    start_node(node_id);
    wait_until_settled();
  }

  void apply_fault(NodeId node_id, DiskFault fault) {
    const NodeConfig config = get_config(node_id);
    fs::remove_all(config.data_directory);
    if (fault == DiskFault::kReinstalled) fs::remove_all(config.runtime_directory);
    if (fault == DiskFault::kOldData || fault == DiskFault::kOldWholeDisk)
      fs::rename(get_backup_directory(), config.data_directory);
    if (fault == DiskFault::kOldWholeDisk) simulate_reboot(node_id);
  }

  /// Only nodes 0 and 1 hold the write.
  void write_and_shut_down() {
    stop_node(2);
    put_with_retries(get_etcd(0), "job", "accepted");
    stop_all_nodes();
  }

  void expect_write_on(NodeId node_id) {
    wait_until_settled();
    EXPECT_TRUE(connect_member(node_id).get_key("job"));
  }

 private:
  fs::path get_backup_directory() const { return get_directory().get_path() / "backup"; }
};

class SpaceAlarmTest : public DiskTest, public testing::WithParamInterface<NodeId> {};

TEST_P(SpaceAlarmTest, IsClearedAfterItsMemberHasRebooted) {
  const NodeId node_count = GetParam();
  start_cluster(node_count);
  EtcdClient member = connect_member(0);
  const std::string member_id = std::to_string(fetch_member_status(member).member_id);
  if (node_count > 1) stop_node(0);  // Or it might clear the alarm first.
  connect_member(node_count - 1)
      .get_gateway()
      .call_method("maintenance/alarm",
                   {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", member_id}});
  stop_node(0);
  simulate_reboot(0);
  start_node(0);
  put_with_retries(get_etcd(0), "job", "accepted");
  expect_write_on(0);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SpaceAlarmTest, testing::Values(1, 3));

class DiskFaultTest : public DiskTest, public testing::WithParamInterface<DiskFault> {};

TEST_P(DiskFaultTest, StallsAfterAFullShutdownUntilTheLastCopyReturns) {
  start_cluster(3);
  back_up_node(0);
  write_and_shut_down();
  apply_fault(0, GetParam());
  start_node(0);
  start_node(2);
  EXPECT_THROW(connect_member(2).get_key("job"), UnavailableError);
  start_node(1);
  expect_write_on(0);
}

TEST_P(DiskFaultTest, RejoinsAWorkingClusterAsANewMember) {
  start_cluster(3);
  back_up_node(0);
  put_with_retries(get_etcd(0), "job", "accepted");
  EtcdClient member = connect_member(0);
  const std::uint64_t old_member_id = fetch_member_status(member).member_id;
  stop_node(0);
  wait_until_settled();
  apply_fault(0, GetParam());
  start_node(0);
  expect_write_on(0);
  EXPECT_NE(fetch_member_status(member).member_id, old_member_id);
  EXPECT_EQ(list_members(member).size(), 3U);
}

INSTANTIATE_TEST_SUITE_P(All, DiskFaultTest,
                         testing::Values(DiskFault::kEmptyData, DiskFault::kReinstalled, DiskFault::kOldData,
                                         DiskFault::kOldWholeDisk));

TEST_F(DiskTest, IntactMajorityRestartsWithoutTheRest) {
  start_cluster(3);
  write_and_shut_down();
  start_node(0);
  start_node(2);
  expect_write_on(2);
}

TEST_F(DiskTest, RestartsAfterEveryMachineRebooted) {
  start_cluster(3);
  write_and_shut_down();
  for (const NodeId node_id : {2, 1, 0}) {
    simulate_reboot(node_id);
    start_node(node_id);
  }
  expect_write_on(2);
}

TEST_F(DiskTest, LearnerDoesNotVouchForALostQuorum) {
  start_cluster(1);
  put_with_retries(get_etcd(0), "job", "accepted");
  const NodeId learner = add_node();
  start_node(learner);
  // Stop the only voter between the learner's start and its promotion.
  ASSERT_TRUE(wait_until([&] {
    const nlohmann::json members =
        get_etcd(0).get_gateway().call_method("cluster/member/list", nlohmann::json::object()).at("members");
    return std::ranges::count_if(
               members, [](const nlohmann::json& member) { return member.contains("clientURLs"); }) == 2;
  }));
  stop_node(0);
  simulate_reboot(0);
  start_node(0);
  expect_write_on(learner);
}

TEST_F(DiskTest, LogReaderAgreesWithEtcd) {
  start_cluster(1);
  const auto fetch_position = [&] {
    const nlohmann::json status =
        get_etcd(0).get_gateway().call_method("maintenance/status", nlohmann::json::object());
    return LogPosition{get_integer(status, "raftTerm"), get_integer(status, "raftIndex")};
  };
  const LogPosition before = fetch_position();
  confirm_quorum(get_etcd(0));
  const RaftLogSummary log = read_raft_log(NodeFiles(get_config(0)).etcd_directory);
  confirm_quorum(get_etcd(0));
  EXPECT_GT(log.position, before);
  EXPECT_LT(log.position, fetch_position());
  EXPECT_EQ(log.member_id, fetch_member_status(get_etcd(0)).member_id);
}

TEST_F(DiskTest, LogReaderStopsAtATruncatedRecord) {
  start_cluster(1);
  stop_all_nodes();
  const fs::path directory = NodeFiles(get_config(0)).etcd_directory;
  const LogPosition end_position = read_raft_log(directory).position;
  std::vector<LogPosition> positions;
  for (std::uint64_t size = 1 << 16; size > 0; size = size * 4 / 5) {
    fs::resize_file(find_newest_log_file(directory), size);
    positions.push_back(read_raft_log(directory).position);
  }
  EXPECT_EQ(positions.front(), end_position);
  EXPECT_TRUE(std::ranges::is_sorted(positions, std::greater()));
  EXPECT_THAT(positions, testing::Contains(LogPosition{.term = 1, .index = 1}));
  EXPECT_EQ(positions.back(), LogPosition{});
}

TEST_F(DiskTest, IdentityMarkerDetectsAnIncrementalRestore) {
  start_cluster(1);
  stop_all_nodes();
  const NodeFiles files(get_config(0));
  EXPECT_EQ(inspect_marker(files), DiskState::kIntact);
  const fs::path log_file = find_newest_log_file(files.etcd_directory);
  fs::last_write_time(log_file, fs::last_write_time(log_file) - std::chrono::seconds(1));
  EXPECT_EQ(inspect_marker(files), DiskState::kReplaced);
}

}  // namespace
}  // namespace dfamin
