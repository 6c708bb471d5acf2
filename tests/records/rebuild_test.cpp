#include "records/rebuild.h"

#include <gmock/gmock.h>

#include "records/record_offer.h"
#include "tests/records/simulated_cluster.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

RebuildOptions make_options(std::uint64_t nonce = 1, bool accepts_data_loss = false) {
  return {.nonce = nonce, .max_rollback_count = 1, .accepts_data_loss = accepts_data_loss};
}

/// A letter for each member: intact, rebooted (b), replaced (r), emptied (e) or silent (-).
bool is_safe(std::string_view disks, std::set<NodeId> previous_members = {},
             const RebuildOptions& options = make_options()) {
  MemberList members{.previous_members = std::move(previous_members)};
  std::map<NodeId, StoreReport> reports;
  for (NodeId node = 0; node < disks.size(); ++node) {
    members.members.insert(node);
    if (disks[node] == '-') continue;
    reports[node] = {.state = {.is_complete = disks[node] != 'e',
                               .disk = disks[node] == 'i'   ? DiskState::kIntact
                                       : disks[node] == 'b' ? DiskState::kRebooted
                                                            : DiskState::kReplaced}};
  }
  return !find_loss_risk(members, reports, options);
}

TEST(LossRiskTest, NeedsAllMembersOrAnIntactOneOfEveryMajority) {
  for (const char* disks :
       {"r", "rrr", "ii-", "iii-", "iir-", "iii--", "bbbb-", "iiir-", "eii", "err", "eeii", "eebbb"})
    EXPECT_TRUE(is_safe(disks)) << disks;
  for (const char* disks :
       {"i-", "i--", "ir-", "ib-", "ii--", "irr-", "iib--", "iibr-", "eei", "eer", "eri", "erb"})
    EXPECT_FALSE(is_safe(disks)) << disks;
  EXPECT_FALSE(is_safe("iii--", {2, 3, 4}));
}

TEST(LossRiskTest, RebootsMayHideSnapshotsOnAnyMinority) {
  const auto make_disks = [](std::size_t intact_count, std::size_t rebooted_count, std::size_t silent_count) {
    return std::string(intact_count, 'i') + std::string(rebooted_count, 'b') + std::string(silent_count, '-');
  };
  EXPECT_FALSE(is_safe(make_disks(15, 12, 4), {}, {}));
  EXPECT_TRUE(is_safe(make_disks(16, 12, 3), {}, {}));
  EXPECT_FALSE(is_safe(make_disks(0, 398, 2), {}, {}));
  EXPECT_TRUE(is_safe(make_disks(0, 399, 1), {}, {}));
  EXPECT_TRUE(is_safe(make_disks(0, 201, 199), {}, {.max_rollback_count = 0}));
  EXPECT_FALSE(is_safe(make_disks(199, 150, 51), {}, {}));
  EXPECT_TRUE(is_safe(make_disks(200, 150, 50), {}, {}));
}

class RebuildTest : public testing::Test {
 protected:
  RebuildTest() { EXPECT_TRUE(cluster_.publish_all(*coordinator_) && publish_to({0, 1, 2})); }

  bool publish_to(const std::set<NodeId>& nodes) {
    ++cluster_.etcd.revision;
    return cluster_.publish_records(*coordinator_, nodes, cluster_.make_scope({"job"}));
  }

  void run_step(Rebuild& rebuild, const std::set<NodeId>& nodes) {
    std::map<NodeId, StoreReport> reports;
    for (const auto& [node, query] : rebuild.get_queries()) {
      if (nodes.contains(node)) reports[node] = answer_store_query(*cluster_.nodes[node].store, query);
    }
    rebuild.finish_step(std::move(reports));
  }

  RebuiltRecords finish_rebuild(Rebuild rebuild, const std::set<NodeId>& nodes) {
    while (!rebuild.get_result()) run_step(rebuild, nodes);
    return *rebuild.get_result();
  }

  SimulatedCluster cluster_{3, 3};
  const std::set<NodeId> nodes_ = cluster_.list_nodes();
  std::shared_ptr<SimulatedCoordinator> coordinator_ = cluster_.elect_coordinator();
};

TEST_F(RebuildTest, OnlyARebuildThatCanSucceedStopsTheOldEtcd) {
  EXPECT_THROW(finish_rebuild({nodes_, make_options()}, {0}), RebuildRefusedError);
  EXPECT_TRUE(publish_to({0, 1}));
  finish_rebuild({nodes_, make_options()}, {0, 1});
  EXPECT_FALSE(publish_to(nodes_));
}

TEST_F(RebuildTest, RefusesStoresThatHadNoPublication) {
  for (SimulatedNode& node : cluster_.nodes) node.replace_disk({});
  EXPECT_THROW(finish_rebuild({nodes_, make_options(1, true)}, nodes_), RebuildRefusedError);
}

TEST_F(RebuildTest, OfTwoRebuildsWithOneCounterTheSecondFails) {
  Rebuild first(nodes_, make_options(1));
  Rebuild second(nodes_, make_options(2));
  run_step(first, nodes_);
  run_step(second, nodes_);
  finish_rebuild(first, {0, 1});
  EXPECT_THROW(finish_rebuild(second, nodes_), UnavailableError);
}

TEST_F(RebuildTest, DoesNotCountAProcessThatStartedAfterThePromise) {
  Rebuild rebuild(nodes_, make_options());
  for (int step = 0; step < 2; ++step) run_step(rebuild, {0, 1});
  cluster_.nodes[1].restart_process();
  EXPECT_THROW(finish_rebuild(rebuild, nodes_), RebuildRefusedError);
}

TEST_F(RebuildTest, StoreThatForgetsItsPromiseCompletesNoOldPublication) {
  const StoreContent backup = cluster_.nodes[1].log.content;
  finish_rebuild({nodes_, make_options()}, {0, 1});
  for (const DiskState disk : {DiskState::kRebooted, DiskState::kReplaced}) {
    cluster_.nodes[1].replace_disk(backup, disk);
    EXPECT_FALSE(publish_to({1, 2}));
    EXPECT_FALSE(publish_to(nodes_));
  }
}

TEST_F(RebuildTest, ImportAdmitsOnlyTheStoresThatWereCounted) {
  for (const NodeId node : {1, 2}) cluster_.nodes[node].replace_disk({});
  const Generation generation = finish_rebuild({nodes_, make_options(1, true)}, {0, 1}).members.generation;
  SimulatedEtcd etcd = cluster_.etcd;
  etcd.generation = generation;
  etcd.revision += kRevisionsPerGeneration;
  SimulatedCoordinator coordinator(etcd, {}, cluster_.random);
  cluster_.nodes[1].restart_process();
  EXPECT_FALSE(cluster_.publish_records(coordinator, {0, 2}, cluster_.make_scope({})));
  EXPECT_TRUE(cluster_.publish_records(coordinator, {0, 1}, cluster_.make_scope({})));
}

TEST_F(RebuildTest, AcceptedLossDropsTheSilentMajority) {
  const RebuiltRecords records = finish_rebuild({nodes_, make_options(1, true)}, {1});
  EXPECT_TRUE(records.may_have_lost_records);
  EXPECT_THAT(records.members.members, ElementsAre(1));
  EXPECT_THAT(records.dropped_members, ElementsAre(0, 2));
}

TEST_F(RebuildTest, FetchesAllPages) {
  for (JobId job_id = 1; job_id <= 5; ++job_id) {
    cluster_.etcd.create_job(std::to_string(job_id), job_id);
    cluster_.etcd.put_entry(std::to_string(job_id), "part/1", std::string(kMaxOfferBytes / 2, 'x'));
  }
  ASSERT_TRUE(cluster_.publish_all(*coordinator_));
  EXPECT_EQ(finish_rebuild({nodes_, make_options()}, nodes_).jobs.size(), 5U);
}

TEST_F(RebuildTest, OnlyAnAcceptedLossGivesUpMostDisks) {
  for (const NodeId node : {1, 2}) cluster_.nodes[node].replace_disk({});
  RebuildOptions options = make_options();
  options.is_automatic = true;
  EXPECT_THROW(finish_rebuild({nodes_, options}, nodes_), RebuildRefusedError);
  EXPECT_THROW(finish_rebuild({nodes_, make_options()}, nodes_), RebuildRefusedError);
  EXPECT_TRUE(finish_rebuild({nodes_, make_options(1, true)}, nodes_).may_have_lost_records);
}

TEST(ForkRebuildTest, OnlyTheOperatorMergesForksThatHaveEachChangedTheirMembers) {
  const auto finish_survey = [](bool is_automatic) {
    std::map<NodeId, StoreReport> reports;
    for (const NodeId node : {0, 1}) {
      reports[node] = {.state = {.is_complete = true, .disk = DiskState::kIntact},
                       .members = {.members = {node}, .changes = {2, {5, 6 + node}}}};
    }
    RebuildOptions options = make_options();
    options.is_automatic = is_automatic;
    Rebuild({0, 1}, options).finish_step(reports);
  };
  EXPECT_THROW(finish_survey(/*is_automatic=*/true), RebuildRefusedError);
  EXPECT_NO_THROW(finish_survey(/*is_automatic=*/false));
}

TEST(ForkRebuildTest, LeavesLaterVotersOfAnEarlierReleaseAlone) {
  std::map<NodeId, StoreReport> reports;
  reports[0] = {.state = {.is_complete = true, .disk = DiskState::kIntact},
                .members = {.members = {0}, .changes = {.count = 1, .ids = {5}, .node_id_count = 1}}};
  reports[1] = {.required_id_count = 2};
  EXPECT_THROW(Rebuild({0, 1}, make_options()).finish_step(reports), RebuildRefusedError);
  reports[0].members.changes.node_id_count = 2;
  EXPECT_NO_THROW(Rebuild({0, 1}, make_options()).finish_step(reports));
}

TEST(ForkMigrationTest, GrownClusterDoesNotTakeTheMemberListOfAFork) {
  SimulatedCluster cluster(3, 3);
  SimulatedEtcd fork = cluster.etcd;
  SimulatedCoordinator fork_coordinator(fork, {}, cluster.random);
  PublicationScope scope = cluster.make_scope({});
  scope.initial_members = {0};
  scope.initial_changes = {.node_id_count = 1};
  ASSERT_TRUE(cluster.publish_records(fork_coordinator, {0}, scope));

  scope = cluster.make_scope({});
  scope.initial_changes = {.count = 2048, .node_id_count = 3};
  scope.required_id_count = 3;
  SimulatedCoordinator coordinator(cluster.etcd, {}, cluster.random);
  ASSERT_TRUE(cluster.publish_records(coordinator, cluster.list_nodes(), scope));
  EXPECT_THAT(cluster.nodes[0].store->copy_records().get_members().members, ElementsAre(0, 1, 2));
}

TEST(MemberListOrderTest, OnlyTheRebuildOfAnOperatorOverrulesALaterChange) {
  const MemberList grown{.members = {0, 1, 2}, .changes = {2, {5, 6}}};
  MemberList rebuilt{.generation = {1, 9}, .members = {0}, .changes = {1, {5}}};
  EXPECT_EQ(compare_member_lists(rebuilt, grown), ListRelation::kNewerByChange);
  EXPECT_EQ(compare_member_lists(grown, rebuilt), ListRelation::kOlderByChange);
  rebuilt.changes.next_id = 6;
  EXPECT_EQ(compare_member_lists(grown, rebuilt), ListRelation::kNewer);
  rebuilt.changes = {2, {5, 7}};
  EXPECT_EQ(compare_member_lists(grown, rebuilt), ListRelation::kDiverged);
  rebuilt.changes.settled_generation = rebuilt.generation;
  EXPECT_EQ(compare_member_lists(rebuilt, grown), ListRelation::kOlder);
}

TEST_F(RebuildTest, ForkContributesOnlyUnknownJobs) {
  cluster_.etcd.create_job("job", 1);
  ASSERT_TRUE(publish_to(nodes_));
  // Node 2 misses a change of the members. Its own etcd deletes the job, and reuses the name.
  SimulatedEtcd fork = cluster_.etcd;
  ASSERT_TRUE(cluster_.change_members(*coordinator_, {0, 1}, {0, 1}));
  fork.revision += 100;
  fork.delete_job("job");
  fork.create_job("job", 2);
  SimulatedCoordinator fork_coordinator(fork, cluster_.nodes[2].store->copy_records(), cluster_.random);
  cluster_.publish_records(fork_coordinator, {2}, cluster_.make_scope({"job"}));
  ASSERT_EQ(cluster_.nodes[2].store->copy_records().find_job(1)->header.stage, RecordStage::kDeleted);

  std::vector<std::pair<JobId, std::string>> jobs;
  for (const StoredJob& job : finish_rebuild({nodes_, make_options()}, nodes_).jobs)
    jobs.emplace_back(job.header.id, job.header.name);
  EXPECT_THAT(jobs, UnorderedElementsAre(std::pair(1, "job"), std::pair(2, make_recovered_name("job", 2))));
}

}  // namespace
}  // namespace dfamin
