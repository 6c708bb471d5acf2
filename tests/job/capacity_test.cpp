#include <gmock/gmock.h>

#include <random>

#include "api/job_service.h"
#include "base/memory_budget.h"
#include "job/records/job_table.h"
#include "job/scheduler/disk_capacity.h"
#include "job/scheduler/sizing.h"
#include "tests/job/test_view.h"

namespace dfamin {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Shape kLargeShape{2'000'000'000, 64};

/// The healthy nodes have equal shares of `free_disk_bytes`.
void admit_job(const ResourceEstimate& estimate, const ClusterView& view, std::uint64_t free_disk_bytes) {
  const std::size_t node_count = view.get_healthy_node_ids().size();
  require_capacity(estimate, view, std::vector(node_count, free_disk_bytes / node_count));
}

TEST(AdmissionTest, UsesTheRateOfTheCodeThatTheSurvivorsOfAnOutageWrite) {
  const ResourceEstimate estimate{kGibibyte, kGibibyte};
  EXPECT_NO_THROW(admit_job(estimate, make_view(3), 3 * kGibibyte));
  EXPECT_THROW(admit_job(estimate, make_view(3), 3 * kGibibyte - 3), JobRefusedError);

  ClusterView view = make_view(10);
  EXPECT_NO_THROW(admit_job(estimate, view, 10 * kGibibyte));
  EXPECT_THROW(admit_job(estimate, view, 9 * kGibibyte), JobRefusedError);
  for (const NodeId node_id : {6, 7, 8, 9}) view.nodes[node_id].alive = false;
  EXPECT_THROW(admit_job(estimate, view, 5 * kGibibyte), JobRefusedError);
  std::vector free_bytes(6, kGibibyte);
  --free_bytes[0];
  EXPECT_THROW(require_capacity(estimate, view, free_bytes), UnavailableError);
  EXPECT_NO_THROW(admit_job(estimate, view, 6 * kGibibyte));
}

TEST(AdmissionTest, CountsTheWideCopyAbove31Nodes) {
  const auto admit_input = [](std::size_t node_count, std::uint64_t free_disk_bytes) {
    require_capacity({}, make_view(node_count), std::vector(node_count, free_disk_bytes / node_count),
                     kGibibyte);
  };
  EXPECT_NO_THROW(admit_input(31, 0));
  for (const std::size_t node_count : {32, 400}) {
    EXPECT_THROW(admit_input(node_count, 2 * kGibibyte), JobRefusedError);
    EXPECT_NO_THROW(admit_input(node_count, 5 * kGibibyte / 2));
  }
}

TEST(AdmissionTest, ReplacedNodesDoNotCountAsAnOutage) {
  ClusterView view = make_view(62);
  for (NodeId node_id = 31; node_id < 62; ++node_id) {
    view.nodes[node_id].alive = false;
    view.nodes[node_id].retired = true;
  }
  EXPECT_NO_THROW(admit_job({kGibibyte, kGibibyte}, view, 10 * kGibibyte));
  EXPECT_THROW(admit_job({300 * kGibibyte, kGibibyte}, view, 10 * kGibibyte), JobRefusedError);
  const JobRecord job{.specification = {.storage_bytes = kGibibyte}};
  EXPECT_EQ(estimate_job_reserve(std::array{&job}, view),
            estimate_job_reserve(std::array{&job}, make_view(31)));
}

TEST(AdmissionTest, OneLargeDiskDoesNotMakeUpForSmallOnes) {
  const ResourceEstimate estimate{kGibibyte, kGibibyte};
  EXPECT_THROW(
      require_capacity(estimate, make_view(3), std::array{100 * kGibibyte, kGibibyte / 2, kGibibyte / 2}),
      JobRefusedError);
  EXPECT_NO_THROW(require_capacity(estimate, make_view(3), std::array{kGibibyte, kGibibyte, kGibibyte / 2}));
}

TEST(AdmissionTest, ScratchFilesLeaveFreeOnlyTheirNodesShareOfTheFragments) {
  JobRecord record{
      .specification = {.shape = {1000, 64}, .storage_bytes = kGibibyte, .requested_worker_count = 1}};
  record.plan = plan_on_healthy_nodes(record.specification, make_view(10));
  EXPECT_EQ(estimate_new_fragment_bytes(record, make_view(10)), kGibibyte / 4);
}

TEST(AdmissionTest, RepairLeavesFreeTheExtraStorageOfAnyAcceptedJob) {
  const JobRecord large{.specification = {.storage_bytes = 2 * kGibibyte}};
  const JobRecord renumbered{
      .specification = {.storage_bytes = kGibibyte, .extra_storage_bytes = 3 * kGibibyte}};
  EXPECT_EQ(estimate_job_reserve({}, make_view(10)), 0);
  EXPECT_EQ(estimate_job_reserve(std::array{&large}, make_view(10)), kGibibyte / 2);
  EXPECT_EQ(estimate_job_reserve(std::array{&large, &renumbered}, make_view(10)), kGibibyte);
}

TEST(AdmissionTest, RepairLeavesFreeTheScratchFilesOfAnAcceptedJob) {
  const JobRecord stored{.specification = {.storage_bytes = kGibibyte, .scratch_bytes = 6 * kGibibyte}};
  const Job job = decode_job({.key = JobKeys("job").record, .value = encode_record(stored)});
  ClusterView view = make_view(3);
  EXPECT_EQ(estimate_job_reserve(std::array{&job.record}, view), 3 * kGibibyte);
  view.nodes[2].alive = false;
  EXPECT_EQ(estimate_job_reserve(std::array{&job.record}, view), 4 * kGibibyte);
}

TEST(AdmissionTest, JobWithTheEstimateOfAReleaseWithoutScratchFilesHasAPlan) {
  constexpr StateNumber kStateCount = 50'000'000;
  const JobRecord stored{.specification = {.shape = {kStateCount, 64}, .memory_bytes = 400ULL * kStateCount}};
  const Job job = decode_job({.key = JobKeys("old").record, .value = encode_record(stored)});
  EXPECT_EQ(plan_on_healthy_nodes(job.record.specification, make_view(2)).participants.size(), 2);
}

TEST(AdmissionTest, KeepsSlackAndNamesTheFigures) {
  ClusterView view = make_view(10);
  EXPECT_NO_THROW(admit_job({60 * kGibibyte, kGibibyte}, view, 10 * kGibibyte));
  EXPECT_THAT(
      [&] {
        admit_job({62 * kGibibyte, kGibibyte}, view, 10 * kGibibyte);
      },
      ThrowsMessage<JobRefusedError>(AllOf(HasSubstr("of memory on 10 nodes"), HasSubstr("of disk"))));
  EXPECT_THROW(admit_job({kGibibyte, kGibibyte}, view, 2 * kGibibyte), JobRefusedError);

  view.nodes[8].alive = view.nodes[9].alive = false;
  EXPECT_THROW(admit_job({60 * kGibibyte, kGibibyte}, view, 10 * kGibibyte), UnavailableError);
}

TEST(AdmissionTest, AdmitsFiveMillionIncompressibleRowsOnEachMachineOf8GiB) {
  for (const NodeId node_count : {16, 400}) {
    const Shape shape{5'000'000 * node_count, 64};
    const std::uint64_t transition_count = std::uint64_t{shape.state_count} * shape.symbol_count;
    const ResourceEstimate estimate = estimate_resources(
        {shape, /*patch_count=*/transition_count, transition_count * sizeof(std::uint32_t)});
    EXPECT_NO_THROW(admit_job(estimate, make_view(node_count), node_count * 25 * kGibibyte));
  }
}

// Each of three nodes stores a whole copy of every segment.
TEST(AdmissionTest, RequiresDiskForTheInternalInputAndOutputOfAnyLargeInput) {
  constexpr StateNumber kStateCount = 1 << 22;
  constexpr std::uint64_t kInputBytes = std::uint64_t{200} * kStateCount;
  for (const bool is_permuted : {false, true}) {
    const ResourceEstimate estimate =
        estimate_resources({{kStateCount, 128}, kInputBytes / 3, kInputBytes, is_permuted});
    EXPECT_THROW(require_capacity(estimate, make_view(3), std::vector(3, 3 * kInputBytes)), JobRefusedError);
    EXPECT_NO_THROW(require_capacity(estimate, make_view(3), std::vector(3, 4 * kInputBytes)));
  }
}

TEST(AdmissionTest, RequiresDiskForAResultWhoseTargetsDoNotCompress) {
  constexpr std::uint64_t kPatchCount = 40'000'000;
  const ResourceEstimate estimate = estimate_resources({{160'000, 512}, kPatchCount, kPatchCount / 10});
  EXPECT_THROW(require_capacity(estimate, make_view(3), std::vector(3, 2 * kPatchCount)), JobRefusedError);
  EXPECT_NO_THROW(require_capacity(estimate, make_view(3), std::vector(3, 3 * kPatchCount)));
}

TEST(AdmissionTest, RequiresDiskForTheScratchFilesOfAnOrderedCopy) {
  constexpr std::uint64_t kStateCount = 30'000'000;
  InputStatistics input{{kStateCount, 64}, 3 * kStateCount, 12 * kStateCount, /*is_permuted=*/true};
  EXPECT_NO_THROW(admit_job(estimate_resources(input), make_view(1), 8 * kGibibyte));
  input.extra_patch_count = 12 * kStateCount;  // A copy may then have 27 patches a row.
  EXPECT_THROW(admit_job(estimate_resources(input), make_view(1), 16 * kGibibyte), JobRefusedError);
  EXPECT_NO_THROW(admit_job(estimate_resources(input), make_view(1), 28 * kGibibyte));
}

TEST(AdmissionTest, AdmitsTwoBillionStatesOfARuleSetOnSixteenMachines) {
  const std::uint64_t state_count = kLargeShape.state_count;
  const ResourceEstimate estimate = estimate_resources({kLargeShape, 3 * state_count, 7 * state_count});
  EXPECT_NO_THROW(admit_job(estimate, make_view(16), kGibibyte * 16 * 21));
  EXPECT_THROW(admit_job(estimate, make_view(16), kGibibyte * 16 * 15), JobRefusedError);
}

TEST(AdmissionTest, ExpectsAScatteredInputToLosePatchesOnlyIfASampleGainsSome) {
  const std::uint64_t state_count = kLargeShape.state_count;
  for (const bool is_permuted : {false, true}) {
    InputStatistics input{kLargeShape, 13 * state_count, 45 * state_count, is_permuted};
    input.extra_patch_count = 20 * state_count;
    EXPECT_LE(estimate_resources(input).memory_bytes, 60 * state_count);
    EXPECT_NO_THROW(admit_job(estimate_resources(input), make_view(400), kGibibyte * 400 * 4));
    input.extra_patch_count = state_count / 2;
    EXPECT_GE(estimate_resources(input).memory_bytes, 100 * state_count);
  }
}

TEST(AdmissionTest, ChargesAllPatchesOfScatteredRowsThatGainTooLittleForARenumbering) {
  const std::uint64_t state_count = kLargeShape.state_count;
  InputStatistics input{{state_count, 8}, 6 * state_count, 24 * state_count};
  const std::uint64_t expected_bytes = estimate_resources(input).memory_bytes;
  input.extra_patch_count = 2 * state_count;
  EXPECT_EQ(estimate_resources(input).memory_bytes, expected_bytes);
}

TEST(AdmissionTest, SetsDiskAsideForATenthOfTheNodesIfTheMemoryCoversOnlySweepRounds) {
  const auto get_node_bytes = [](std::uint64_t extra_memory_bytes) {
    const ResourceEstimate estimate{
        .memory_bytes = kGibibyte, .storage_bytes = kGibibyte, .extra_memory_bytes = extra_memory_bytes};
    return get_required_disk(estimate, make_view(10)).get_bytes_per_node(10, 10);
  };
  EXPECT_EQ(get_node_bytes(0), get_fragment_bytes_per_node(kGibibyte, 10, 6));
  EXPECT_EQ(get_node_bytes(2 * kGibibyte), get_fragment_bytes_per_node(kGibibyte, 10, 9));
}

TEST(AdmissionTest, ChargesIndexRoundsToAMediumInputThatMayBeScattered) {
  const auto estimate_memory_per_state = [](std::uint64_t state_count, std::uint64_t stored_bytes_per_state) {
    return estimate_resources({{state_count, 8}, 2 * state_count, stored_bytes_per_state * state_count})
               .memory_bytes /
           state_count;
  };
  EXPECT_LT(estimate_memory_per_state(60'000'000, 1), 60);
  EXPECT_GE(estimate_memory_per_state(60'000'000, 4), 100);
  EXPECT_LT(estimate_memory_per_state(200'000'000, 4), 60);
}

TEST(AdmissionTest, CountsScratchFilesOnlyForAJobThatNeedsThem) {
  const ResourceEstimate estimate{
      .memory_bytes = kGibibyte, .in_memory_bytes = 10 * kGibibyte, .scratch_bytes = 9 * kGibibyte};
  EXPECT_NO_THROW(admit_job(estimate, make_view(2), 0));
  EXPECT_NO_THROW(admit_job(estimate, make_view(3), 0));
  EXPECT_NO_THROW(admit_job(estimate, make_view(1), 9 * kGibibyte));
  EXPECT_THROW(admit_job(estimate, make_view(1), 8 * kGibibyte), JobRefusedError);
}

TEST(AdmissionTest, RefusesAShapeOnlyIfNoNodesCanStillMakeItFit) {
  ClusterView view = make_view(10);
  for (NodeId node_id = 1; node_id < 10; ++node_id) view.nodes[node_id].alive = false;
  EXPECT_NO_THROW(require_capacity_for_shape({100'000'000, 64}, view, 3));
  EXPECT_THAT([&] { require_capacity_for_shape(kLargeShape, view, 3); },
              ThrowsMessage<JobRefusedError>(HasSubstr("has 65.1 GB of memory on 10 nodes")));
  EXPECT_NO_THROW(require_capacity_for_shape(kLargeShape, view, 400));
}

TEST(AdmissionTest, UsableMemoryLeavesAnIdleNodeRoomInTheShareOfAJob) {
  constexpr std::uint64_t kIdleNodeBytes = 48 << 20;
  for (std::uint64_t limit_bytes = 128 << 20; limit_bytes < kGibibyte; limit_bytes += 1 << 20)
    ASSERT_LE(get_job_memory(limit_bytes) + kIdleNodeBytes, get_share_bytes(limit_bytes, kJobMemoryPercent));
}

TEST(SizingTest, SuggestsNoMoreNodesThanAClusterCanHave) {
  const std::uint64_t limit_bytes =
      size_cluster({kLargeShape}, kMaxNodeCount, kGibibyte).memory_bytes_per_node;
  EXPECT_TRUE(size_cluster({kLargeShape}, 1, limit_bytes).min_node_count);
  EXPECT_FALSE(size_cluster({kLargeShape}, 1, limit_bytes - (1 << 20)).min_node_count);
}

TEST(AdmissionTest, RetiredNodeUsesTheSlackUnlessItWasReplaced) {
  ClusterView view = make_view(6);
  const ResourceEstimate estimate{.memory_bytes = get_admissible_memory(view)};
  view.nodes[1].alive = false;
  view.nodes[1].retired = true;
  view.retirement = {.min_member_count = 5, .retired_nodes = {1}, .is_peak_even = true};
  EXPECT_NO_THROW(admit_job(estimate, view, 0));
  view.retirement->is_peak_even = false;
  EXPECT_THROW(admit_job(estimate, view, 0), JobRefusedError);
}

class UnequalNodesTest : public testing::TestWithParam<unsigned> {};

TEST_P(UnequalNodesTest, AnotherNodeNeverHurtsAndWhatIsAdmittedHasAPlan) {
  std::mt19937_64 random(GetParam());
  for (int cluster_index = 0; cluster_index < 100; ++cluster_index) {
    ClusterView view;
    std::uint64_t admissible_bytes = 0;
    for (NodeId node_id = 0; node_id < 25; ++node_id) {
      view.nodes[node_id] = {.thread_count = 1U << random() % 4,
                             .memory_limit_bytes = random() % (kGibibyte << random() % 8),
                             .alive = true};
      const std::uint64_t earlier_bytes =
          std::exchange(admissible_bytes, get_admissible_memory(view, list_member_ids(view)));
      ASSERT_GE(admissible_bytes, earlier_bytes);
      if (admissible_bytes == 0) continue;
      ASSERT_NO_THROW(admit_job({.memory_bytes = admissible_bytes}, view, 0));
      const EpochPlan plan =
          plan_on_healthy_nodes({.shape = {1'000'000, 64}, .memory_bytes = admissible_bytes}, view);
      ASSERT_GE(get_plan_memory(plan, view), admissible_bytes);
      for (const Participant& participant : plan.participants) {
        ASSERT_LE(plan.full_share_bytes / kFullShare * plan.get_share(participant),
                  get_thread_memory(view.nodes.at(participant.node)));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnequalNodesTest, testing::Values(1, 2));

TEST(DiskDemandTest, AcceptedJobFitsTheDisksWithoutAMinority) {
  const DiskDemand demand{.stored_bytes = 1 << 30};
  for (const auto& [node_count, lost_count] :
       {std::pair(3U, 1U), {5, 2}, {10, 4}, {16, 6}, {40, 14}, {400, 134}}) {
    const std::uint64_t disk_bytes = demand.get_bytes_per_node(node_count, node_count);
    EXPECT_FALSE(demand.fits_disks(node_count, std::vector(node_count, disk_bytes - 1)));
    for (unsigned usable_count = node_count - lost_count; usable_count <= node_count;
         usable_count += 1 + node_count / 40) {
      EXPECT_LE(get_fragment_bytes_per_node(demand.stored_bytes, node_count, usable_count), disk_bytes);
      EXPECT_TRUE(demand.fits_disks(node_count, std::vector(usable_count, disk_bytes)));
    }
  }
}

}  // namespace
}  // namespace dfamin
