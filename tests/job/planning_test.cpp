#include <gmock/gmock.h>

#include "job/scheduler/exclusion_list.h"
#include "shard/placement.h"
#include "tests/job/test_view.h"

namespace dfamin {
namespace {

using testing::ElementsAre;

constexpr JobSpecification kLargeJob{.shape = {2'000'000'000, 64}, .memory_bytes = 1000 * kGibibyte};

TEST(PlanningTest, SmallJobGetsOneRankOnAPlainNode) {
  EXPECT_THAT(plan_on_healthy_nodes({.shape = {1000, 64}}, make_view(7)).participants,
              ElementsAre(Participant{.node = 3, .rank_count = 1}));
}

TEST(PlanningTest, RequestedWorkerCountIsLimitedToHealthyNodes) {
  ClusterView view = make_view(5);
  view.nodes[4].alive = false;
  EXPECT_THAT(plan_on_healthy_nodes({.shape = {1000, 64}, .requested_worker_count = 9}, view).get_node_ids(),
              ElementsAre(3, 1, 2, 0));
}

TEST(PlanningTest, RoundLatencyLimitsTheWorkersOfAMediumJob) {
  EXPECT_EQ(plan_on_healthy_nodes({.shape = {100'000'000, 64}}, make_view(400)).participants.size(), 110);
}

TEST(PlanningTest, LargeJobUsesAllNodesIfTheirMemorySuffices) {
  const ClusterView view = make_view(400);
  JobSpecification job = kLargeJob;
  EXPECT_EQ(plan_on_healthy_nodes(job, view).participants.size(), 400);
  job.memory_bytes = get_usable_memory(view, view.get_healthy_node_ids());
  EXPECT_EQ(plan_on_healthy_nodes(job, view).participants.size(), 400);
  ++job.memory_bytes;
  EXPECT_TRUE(plan_on_healthy_nodes(job, view).participants.empty());
}

TEST(PlanningTest, OnlyALargeClusterReservesAThreadOfEachVoter) {
  EXPECT_EQ(plan_on_healthy_nodes(kLargeJob, make_view(400)).shard_count, 797);
  EXPECT_EQ(plan_on_healthy_nodes({.shape = kLargeJob.shape}, make_view(16)).shard_count, 32);
}

TEST(PlanningTest, SurvivorsKeepTheirShardsAndAReturnedNodeTakesVacantOnes) {
  ClusterView view = make_view(3);
  const JobSpecification job{.shape = {1'000'000, 64}, .requested_worker_count = 3};
  const EpochPlan first_plan = plan_on_healthy_nodes(job, view);
  NodeInfo& node = view.nodes[first_plan.participants[1].node];
  node.alive = false;
  const EpochPlan second_plan = plan_on_healthy_nodes(job, view, first_plan);
  EXPECT_THAT(second_plan.get_shard_ranks(), ElementsAre(0, 1, kNoRank, kNoRank, 2, 3));
  node.alive = true;
  std::vector<Participant> expected = first_plan.participants;
  expected[1].incarnation = ++node.incarnation;
  EXPECT_EQ(plan_on_healthy_nodes(job, view, second_plan).participants, expected);
}

TEST(PlanningTest, SurvivorsOfALargeJobDivideTheShardsOfAFewLostNodes) {
  ClusterView view = make_view(100);
  const EpochPlan plan = plan_on_healthy_nodes({.shape = kLargeJob.shape}, view);
  for (NodeId node_id = 10; node_id < 14; ++node_id) ++view.nodes[node_id].incarnation;
  EXPECT_EQ(plan_on_healthy_nodes({.shape = kLargeJob.shape}, view, plan).participants.size(), 96);
  ++view.nodes[14].incarnation;
  EXPECT_EQ(plan_on_healthy_nodes({.shape = kLargeJob.shape}, view, plan).participants.size(), 100);
}

TEST(PlanningTest, SmallerNodeGetsASmallerShareOnlyIfTheJobNeedsThat) {
  ClusterView view = make_view(3);
  view.nodes[2].memory_limit_bytes = 4 * kGibibyte;
  JobSpecification job{.shape = {1'000'000, 64}, .memory_bytes = 9 * kGibibyte, .requested_worker_count = 3};
  EXPECT_TRUE(plan_on_healthy_nodes(job, view).shard_shares.empty());
  job.memory_bytes = 13 * kGibibyte;
  const EpochPlan plan = plan_on_healthy_nodes(job, view);
  EXPECT_THAT(plan.get_node_ids(), ElementsAre(1, 2, 0));
  EXPECT_THAT(plan.shard_shares, ElementsAre(16, 16, 7, 7, 16, 16));
  view.nodes[2].alive = false;
  EXPECT_EQ(plan_on_healthy_nodes(job, view, plan).shard_shares, plan.shard_shares);
}

TEST(PlanningTest, NodeWithoutMemoryForAShareIsLeftOut) {
  ClusterView view = make_view(3);
  view.nodes[1].memory_limit_bytes = 1 << 20;
  view.nodes[2].memory_limit_bytes = 128 << 20;
  EXPECT_THAT(
      plan_on_healthy_nodes({.shape = {1'000'000, 64}, .memory_bytes = kGibibyte}, view).get_node_ids(),
      ElementsAre(0));
}

TEST(PlanningTest, RecordOfAThousandNodesStaysSmallAfterManyRecoveries) {
  JobRecord record{.plan = plan_on_healthy_nodes(kLargeJob, make_view(1000))};
  for (std::uint32_t round = 0; round < 10'000; ++round)
    record.add_recovery({round, "rounds", truncate_message(std::string(5000, 'x'))});
  EXPECT_EQ(record.recovery_count, 10'000);
  EXPECT_EQ(record.recoveries.back().resumed_from_round, 9999);
  EXPECT_LT(encode_record(record).size(), kMaxTransactionBytes / 10);
}

TEST(PlanningTest, JobGetsTheNodesToStayInMemoryUnlessItsWorkersAreRequested) {
  JobSpecification job{.shape = {1000, 64}, .memory_bytes = kGibibyte, .in_memory_bytes = 8 * kGibibyte};
  EXPECT_EQ(plan_on_healthy_nodes(job, make_view(3)).participants.size(), 2);
  job.requested_worker_count = 1;
  EXPECT_EQ(plan_on_healthy_nodes(job, make_view(3)).participants.size(), 1);
}

TEST(PlanningTest, JobThatBarelyFitsStartsWithSmallerBatches) {
  const auto get_batch_bytes = [](std::uint64_t memory_bytes) {
    return plan_on_healthy_nodes({.shape = kLargeJob.shape, .memory_bytes = memory_bytes}, make_view(1))
        .batch_bytes;
  };
  EXPECT_LT(2 * get_batch_bytes(6 * kGibibyte), get_batch_bytes(kGibibyte));
}

TEST(PlanningTest, SmallNodeComputesWithFewerRanksAfterAShortage) {
  ClusterView view = make_view(1);
  view.nodes[0].thread_count = 8;
  view.nodes[0].memory_limit_bytes = 256 << 20;
  JobRecord record{.specification = {.shape = {100'000, 4096}}};
  record.plan = plan_on_healthy_nodes(record.specification, view);
  EXPECT_EQ(record.plan.shard_count, 8);
  record.memory = {.reduction_count = 1, .exhausted_bytes = get_plan_memory(record.plan, view)};
  EXPECT_EQ(plan_epoch(record, view, {0}).value_or(EpochPlan{}).shard_count, 2);
}

TEST(ExclusionListTest, OnlyAFaultInAnotherEpochDoublesTheExclusion) {
  const ClusterView view = make_view(2);
  ExclusionList exclusions;
  for (const Revision epoch : {7, 7, 7, 8}) {
    exclusions.exclude_node(1, view.nodes.at(1).incarnation, FaultKind::kLost, /*now=*/0, epoch);
    EXPECT_EQ(exclusions.select_eligible_nodes(view, /*now=*/5).contains(1), epoch == 7);
  }
}

TEST(ExclusionListTest, SlownessOutlastsItsExclusionUntilARestartOrForTenMinutes) {
  ClusterView view = make_view(3);
  ExclusionList exclusions;
  exclusions.exclude_node(1, view.nodes[1].incarnation, FaultKind::kSlow, /*now=*/0);
  exclusions.exclude_node(2, view.nodes[2].incarnation, FaultKind::kLost, /*now=*/0);
  EXPECT_THAT(exclusions.select_eligible_nodes(view, 600), ElementsAre(0, 1, 2));
  EXPECT_TRUE(exclusions.was_slow(view, 1, 600));
  EXPECT_FALSE(exclusions.was_slow(view, 2, 600));
  EXPECT_FALSE(exclusions.was_slow(view, 1, 631));
  ++view.nodes[1].incarnation;
  EXPECT_FALSE(exclusions.was_slow(view, 1, 600));
}

TEST(ExclusionListTest, RestartsStopEndingTheExclusionOfAFlappingNode) {
  ClusterView view = make_view(3);
  ExclusionList exclusions;
  std::vector<bool> is_eligible_after_restart;
  for (const double time : {0, 20, 40}) {
    exclusions.exclude_node(1, view.nodes[1].incarnation, FaultKind::kLost, time);
    EXPECT_THAT(exclusions.select_eligible_nodes(view, time + 1), ElementsAre(0, 2));
    ++view.nodes[1].incarnation;
    is_eligible_after_restart.push_back(exclusions.select_eligible_nodes(view, time + 1).contains(1));
  }
  EXPECT_THAT(is_eligible_after_restart, ElementsAre(true, true, false));
  exclusions.exclude_node(2, 0, FaultKind::kSlow, 41);
  exclusions.clear_exclusions(42);
  EXPECT_THAT(exclusions.select_eligible_nodes(view, 42), ElementsAre(0, 2));
  EXPECT_THAT(exclusions.select_eligible_nodes(view, 1000), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace dfamin
