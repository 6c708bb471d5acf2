// Single histories of publications: migration, adoption, forks and the size of messages.
#include <gmock/gmock.h>

#include "base/former_placement.h"
#include "tests/records/simulated_cluster.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

class AdoptionTest : public testing::Test {
 protected:
  explicit AdoptionTest(NodeId node_count = 3, NodeId member_count = 3) : cluster(node_count, member_count) {
    cluster.admit_all_stores();
  }

  void add_sealed_job(const std::string& name, JobId job_id) {
    etcd.create_job(name, job_id);
    etcd.put_entry(name, "part/1", "rows");
    etcd.seal_job(name);
  }
  bool publish_job(const std::set<NodeId>& nodes, const std::string& name = "job") {
    return cluster.publish_records(*coordinator, nodes, cluster.make_scope({name}));
  }
  std::vector<JobHeader> list_ends(NodeId node) { return cluster.nodes[node].store->list_published_ends(); }

  SimulatedCluster cluster;
  SimulatedEtcd& etcd = cluster.etcd;
  std::shared_ptr<SimulatedCoordinator> coordinator = cluster.elect_coordinator();
};

TEST_F(AdoptionTest, MemberListAppearsOnlyAfterAMajorityHasAllEarlierJobs) {
  add_sealed_job("earlier", 7);
  EXPECT_FALSE(publish_job({0}));
  EXPECT_THAT(etcd.members.members, IsEmpty());
  EXPECT_TRUE(publish_job({0, 2}));
  EXPECT_THAT(etcd.members.members, ElementsAre(0, 1, 2));
  EXPECT_EQ(cluster.nodes[2].log.content.records.find_job(7)->entries, etcd.jobs.at("earlier").entries);
}

TEST_F(AdoptionTest, NewCoordinatorWithoutRecordsAdoptsALostJobAndKeepsTheNewOwnerOfItsName) {
  add_sealed_job("job", 7);
  ASSERT_TRUE(publish_job({0, 1}));
  etcd.jobs.clear();
  etcd.create_job("job", 8);
  coordinator = cluster.elect_coordinator(2);
  EXPECT_FALSE(publish_job({2}));
  EXPECT_TRUE(publish_job({1, 2}));
  EXPECT_THAT(etcd.jobs, ElementsAre(Key("job"), Key("job.recovered-7")));
  EXPECT_EQ(etcd.jobs.at("job.recovered-7").entries.at("part/1").value, "rows");
  EXPECT_EQ(coordinator->publisher.make_result("job").job_id, 8);
}

TEST_F(AdoptionTest, EmptiedStoreCountsOnlyAfterAPublicationThatDidNotNeedIt) {
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  add_sealed_job("job", 7);
  ASSERT_TRUE(publish_job({0, 1}));
  etcd.jobs.clear();
  cluster.nodes[1].replace_disk({});
  coordinator = cluster.elect_coordinator(2);
  EXPECT_FALSE(publish_job({1, 2}));
  EXPECT_TRUE(publish_job({0, 1, 2}));
  EXPECT_TRUE(publish_job({1, 2}));
  EXPECT_THAT(etcd.jobs, ElementsAre(Key("job")));
}

TEST_F(AdoptionTest, StoresThatHaveAllRebootedAreAdmittedOnlyTogether) {
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  for (SimulatedNode& node : cluster.nodes) node.replace_disk(node.log.content, DiskState::kRebooted);
  EXPECT_FALSE(publish_job({0, 1}));
  EXPECT_TRUE(publish_job({0, 1, 2}));
  EXPECT_TRUE(publish_job({0, 1}));
}

TEST_F(AdoptionTest, LostPartReturnsAlthoughTheJobHasChangedSince) {
  add_sealed_job("job", 7);
  ASSERT_TRUE(publish_job({0, 1}));
  etcd.jobs.at("job").entries.erase("part/1");
  etcd.end_job("job", 1);
  coordinator = cluster.elect_coordinator(2);
  EXPECT_TRUE(publish_job({1, 2}));
  EXPECT_EQ(etcd.jobs.at("job").entries.at("part/1").value, "rows");
  EXPECT_EQ(etcd.jobs.at("job").header.end_id, 1);
}

TEST_F(AdoptionTest, FirstEndStaysAfterItsRestorationGaveItTheHigherRevision) {
  add_sealed_job("job", 7);
  etcd.end_job("job", 1);
  ASSERT_TRUE(publish_job({0, 1}));
  etcd.end_job("job", 2);
  coordinator = cluster.elect_coordinator(2);
  ASSERT_FALSE(publish_job({2}));
  coordinator = cluster.elect_coordinator(0);
  ASSERT_TRUE(publish_job({0, 1}));
  coordinator = cluster.elect_coordinator(2);
  ASSERT_TRUE(publish_job({1, 2}));
  EXPECT_EQ(etcd.jobs.at("job").header.end_id, 1);
}

TEST_F(AdoptionTest, OnlyAPublishedEndDeletesFragments) {
  add_sealed_job("job", 7);
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  etcd.delete_job("job");
  EXPECT_FALSE(publish_job({0}));
  EXPECT_FALSE(publish_job({0}));
  EXPECT_THAT(list_ends(0), IsEmpty());
  EXPECT_TRUE(publish_job({0, 1}));
  EXPECT_TRUE(publish_job({0, 1}));
  EXPECT_EQ(list_ends(0).at(0).stage, RecordStage::kDeleted);
  cluster.nodes[0].restart_process();
  EXPECT_THAT(list_ends(0), IsEmpty());
}

TEST_F(AdoptionTest, NodeWithAFullDiskCountsInNoMajorityButLearnsOfDeletions) {
  add_sealed_job("job", 7);
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  cluster.nodes[0].log.is_failing = true;
  for (int commit = 0; commit < 2000; ++commit) {
    etcd.put_entry("job", kProgressKey, std::to_string(commit));
    ASSERT_TRUE(publish_job({0, 1, 2}));
  }
  etcd.delete_job("job");
  EXPECT_FALSE(publish_job({0, 1}));
  EXPECT_TRUE(publish_job({0, 1, 2}));
  EXPECT_TRUE(publish_job({0, 1, 2}));
  EXPECT_EQ(list_ends(0).at(0).id, 7);
  cluster.nodes[0].log.is_failing = false;
  EXPECT_TRUE(publish_job({0, 1}));
  EXPECT_EQ(cluster.nodes[0].log.content.records.get_digest(),
            coordinator->publisher.get_records().get_digest());
}

TEST_F(AdoptionTest, PlacementThatDivergedAfterALossIsReplacedByThePublishedOne) {
  etcd.extend_placement(2);
  ASSERT_TRUE(publish_job({0, 1}));
  etcd.placement_digests.clear();
  for (const std::uint64_t digest : {11, 12, 13}) etcd.extend_placement(digest);
  coordinator = cluster.elect_coordinator(2);
  EXPECT_TRUE(publish_job({1, 2}));
  EXPECT_THAT(etcd.placement_digests, ElementsAre(1, 2));
}

TEST_F(AdoptionTest, MembersRefuseAnEtcdThatHasLostRevisions) {
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  const SimulatedEtcd backup = etcd;
  add_sealed_job("job", 7);
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  etcd = backup;
  coordinator = cluster.elect_coordinator(0);
  EXPECT_FALSE(cluster.publish_all(*coordinator));
  EXPECT_THAT(coordinator->publisher.list_refusals(),
              testing::Each(Pair(testing::_, PublishStatus::kHigherRevision)));
  EXPECT_NE(cluster.nodes[0].log.content.records.find_job(7), nullptr);
}

TEST_F(AdoptionTest, PromiseOutlivesARestartAndEndsThePublicationsOfTheOldGeneration) {
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  for (const NodeId node : {0, 1}) {
    EXPECT_EQ(cluster.nodes[node].store->save_promise({1, 5}), (Generation{1, 5}));
    cluster.nodes[node].restart_process();
    EXPECT_EQ(cluster.nodes[node].store->save_promise({1, 9}), (Generation{1, 5}));
  }
  EXPECT_FALSE(publish_job({2}));  // Although the earlier acknowledgments are of the same records.
  EXPECT_FALSE(cluster.publish_all(*coordinator));
}

TEST_F(AdoptionTest, UnpublishedEndOfAnEarlierGenerationIsIgnored) {
  add_sealed_job("job", 7);
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  const SimulatedEtcd imported = etcd;
  etcd.end_job("job", 1);
  ASSERT_FALSE(publish_job({2}));
  etcd = imported;
  etcd.generation = {1, 1};
  etcd.revision = kRevisionsPerGeneration;
  coordinator = cluster.elect_coordinator(2);
  EXPECT_TRUE(cluster.publish_all(*coordinator));
  EXPECT_EQ(etcd.jobs.at("job").header.stage, RecordStage::kSealed);
  EXPECT_EQ(cluster.nodes[2].log.content.records.find_job(7)->header.stage, RecordStage::kSealed);
}

TEST_F(AdoptionTest, MessagesDoNotGrowWithTheRetainedJobsAndLargeStoresCatchUpInPieces) {
  for (JobId job_id = 1; job_id <= 1000; ++job_id) {
    add_sealed_job(std::to_string(job_id), job_id);
    etcd.put_entry(std::to_string(job_id), "part/2", std::string(10'000, 'x'));
  }
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  const auto measure_commit = [&] {
    cluster.request_byte_count = 0;
    etcd.put_entry("1", kProgressKey, "round");
    EXPECT_TRUE(publish_job({0, 1, 2}, "1"));
    return cluster.request_byte_count / 3;
  };
  EXPECT_LT(measure_commit(), 300);
  coordinator = cluster.elect_coordinator(1);
  EXPECT_LT(measure_commit(), 500);
  cluster.nodes[0].replace_disk({});
  cluster.nodes[1].replace_disk({});
  etcd.jobs.clear();
  coordinator = cluster.elect_coordinator(0);
  ASSERT_TRUE(cluster.publish_all(*coordinator));
  EXPECT_EQ(etcd.jobs.size(), 1000);
}

/// Node 0 was the whole cluster, and is rolled back to that time after nodes 1 and 2 were added.
class ForkTest : public AdoptionTest {
 protected:
  ForkTest() : AdoptionTest(3, 1) {
    add_sealed_job("common", 7);
    EXPECT_TRUE(publish_job({0}));
    const SimulatedEtcd etcd_image = etcd;
    const StoreContent disk_image = cluster.nodes[0].log.content;
    etcd.extend_placement(2);
    EXPECT_TRUE(cluster.change_members(*coordinator, {0, 1, 2}, {0, 1, 2}));
    grown_etcd = std::exchange(etcd, etcd_image);
    etcd.revision += 1000;
    cluster.nodes[0].replace_disk(disk_image);
    coordinator = cluster.elect_coordinator(0);
  }

  void return_to_grown_cluster(NodeId coordinator_node) {
    EXPECT_TRUE(publish_job({0}, "common"));
    EXPECT_TRUE(publish_job({0}));
    etcd = grown_etcd;
    coordinator = cluster.elect_coordinator(coordinator_node);
    EXPECT_TRUE(cluster.publish_all(*coordinator));
  }

  SimulatedEtcd grown_etcd;
};

TEST_F(ForkTest, GrownClusterAdoptsTheNewJobAndUndoesTheDeletion) {
  add_sealed_job("job", 8);
  etcd.delete_job("common");
  ASSERT_TRUE(cluster.publish_records(*coordinator, {0}, cluster.make_scope({"common"})));
  ASSERT_TRUE(publish_job({0}));
  ASSERT_EQ(list_ends(0).size(), 1);
  const std::uint64_t end_count = cluster.nodes[0].store->get_published_end_count();
  return_to_grown_cluster(1);
  EXPECT_GT(cluster.nodes[0].store->get_published_end_count(), end_count);
  EXPECT_THAT(etcd.jobs, ElementsAre(Key("common"), Key("job")));
  EXPECT_THAT(list_ends(0), IsEmpty());
}

TEST_F(ForkTest, CoordinatorFromTheForkDoesTheSame) {
  add_sealed_job("job", 8);
  etcd.end_job("common", 1);
  return_to_grown_cluster(0);
  EXPECT_EQ(etcd.jobs.at("common").header.stage, RecordStage::kSealed);
  EXPECT_EQ(etcd.jobs.at("common").entries, cluster.nodes[0].log.content.records.find_job(7)->entries);
  EXPECT_EQ(etcd.jobs.at("job").entries.at("part/1").value, "rows");
}

TEST_F(ForkTest, JobUnderADivergedPlacementIsAdoptedWithThatPlacement) {
  etcd.extend_placement(99);
  add_sealed_job("job", 8);
  return_to_grown_cluster(1);
  EXPECT_THAT(etcd.placement_digests, ElementsAre(1, 2));
  EXPECT_EQ(etcd.jobs.at("job").entries.at(kFormerPlacementKey).value, encode_former_placement({"1 99", 2}));
  EXPECT_FALSE(etcd.jobs.at("common").entries.contains(kFormerPlacementKey));
  EXPECT_THAT(coordinator->publisher.get_unadopted_ids(), IsEmpty());
}

TEST_F(ForkTest, CoordinatorFromTheForkKeepsTheDivergedPlacementToo) {
  etcd.extend_placement(99);
  add_sealed_job("job", 8);
  return_to_grown_cluster(0);
  EXPECT_EQ(etcd.jobs.at("job").entries.at(kFormerPlacementKey).value, encode_former_placement({"1 99", 2}));
  EXPECT_FALSE(etcd.jobs.at("common").entries.contains(kFormerPlacementKey));
}

// Release 0.5.0 replaced the placement of a fork without keeping it.
TEST_F(ForkTest, JobUnderAnUnknownPlacementIsKeptButNotAdoptedUntilItsTombstone) {
  StoreContent content = cluster.nodes[0].log.content;
  RecordChanges changes;
  StoredJob job{{.id = 8, .name = "job", .placement_digest = 99}};
  job.entries[kHeadKey] = {1, "head"};
  content.records.merge_job(job, changes);
  cluster.nodes[0].replace_disk(content);
  etcd = grown_etcd;
  coordinator = cluster.elect_coordinator(1);
  EXPECT_TRUE(cluster.publish_all(*coordinator));
  EXPECT_THAT(etcd.jobs, ElementsAre(Key("common")));
  EXPECT_THAT(coordinator->publisher.get_unadopted_ids(), ElementsAre(8));
  EXPECT_EQ(coordinator->publisher.make_result("job").job_id, 0);
  EXPECT_NE(cluster.nodes[2].log.content.records.find_job(8), nullptr);
  etcd.tombstones[8] = ++etcd.revision;
  EXPECT_TRUE(cluster.publish_all(*coordinator));
  EXPECT_THAT(coordinator->publisher.get_unadopted_ids(), IsEmpty());
}

TEST(DemotedRecordTest, OutlastsALaterGenerationOnlyAsAFinalDeletionOrAsTheSealOfTheSameParts) {
  const auto make_job = [](Generation generation, RecordStage stage, const StoredEntries& entries = {}) {
    return StoredJob{{.id = 7, .generation = generation, .stage = stage, .name = "job"}, entries};
  };
  const auto outlasts = [](const StoredJob& demoted, const StoredJob& later) {
    EXPECT_NE(compute_job_change(&later, demoted).has_value(),
              compute_job_change(&demoted, later).has_value());
    return compute_job_change(&later, demoted).has_value();
  };
  using enum RecordStage;
  StoredJob tombstone = make_job(kDemotedGeneration, kDeleted);
  EXPECT_FALSE(outlasts(tombstone, make_job({}, kSealed)));
  tombstone.header.end_id = kFinalDeletionId;
  EXPECT_TRUE(outlasts(tombstone, make_job({}, kSealed)));
  EXPECT_FALSE(outlasts(tombstone, make_job({}, kDeleted)));
  const StoredJob sealed =
      make_job(kDemotedGeneration, kSealed, {{"part/1", {5, "a"}}, {"part/2", {6, "b"}}});
  EXPECT_TRUE(outlasts(sealed, make_job({}, kUploading, {{"part/1", {9, "a"}}})));
  EXPECT_FALSE(outlasts(sealed, make_job({}, kUploading, {{"part/1", {9, "c"}}})));
  EXPECT_FALSE(outlasts(sealed, make_job({}, kSealed)));
}

TEST_F(ForkTest, LaterNodesRefuseTheRecordsOfTheFork) {
  etcd.delete_job("common");
  EXPECT_TRUE(cluster.publish_all(*coordinator));
  EXPECT_THAT(coordinator->publisher.list_refusals(),
              ElementsAre(Pair(1, PublishStatus::kOtherMembers), Pair(2, PublishStatus::kOtherMembers)));
  EXPECT_EQ(cluster.nodes[1].log.content.records.find_job(7)->header.stage, RecordStage::kSealed);
}

}  // namespace
}  // namespace dfamin
