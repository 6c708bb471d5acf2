#include "job/scheduler/decisions.h"

#include <gmock/gmock.h>

#include "job/records/job_status.h"
#include "tests/job/test_view.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Job make_job(JobId job_id, JobState state = JobState::kQueued) {
  return {.name = "job-" + std::to_string(job_id),
          .id = job_id,
          .record = {.state = state,
                     .specification = {.shape = {1000, 64},
                                       .memory_bytes = kGibibyte,
                                       .queue_position = static_cast<Revision>(job_id)}}};
}

JobSnapshot make_snapshot(const std::vector<Job>& jobs) {
  JobSnapshot snapshot;
  for (const Job& job : jobs) snapshot.jobs[job.name] = std::make_shared<Job>(job);
  return snapshot;
}

JobId get_id(const Job* job) { return job == nullptr ? 0 : job->id; }

/// A running job, and the steps that the scheduler takes for it.
class FaultResponseTest : public testing::Test {
 protected:
  FaultResponseTest() { start_epoch(); }

  /// Returns false if the nodes lack memory.
  bool start_epoch() {
    const std::vector<NodeId> node_ids = view_.get_healthy_node_ids();
    const std::optional plan = plan_epoch(job_.record, view_, {node_ids.begin(), node_ids.end()});
    if (plan) job_.record = begin_epoch(job_, *plan, retry_, "", /*unix_time=*/1);
    return plan.has_value();
  }

  /// Returns the delay until the next epoch, in seconds.
  double inject_fault(FaultKind kind) {
    const FaultResponse response = respond_to_fault(job_, retry_, {kind, {}, "the cause"}, view_, /*now=*/0);
    job_.record = response.record;
    retry_ = response.retry;
    return job_.record.has_epoch() ? 0 : retry_.retry_time;
  }

  std::vector<double> repeat_fault(FaultKind kind, std::size_t count) {
    std::vector<double> delays;
    while (delays.size() < count) {
      delays.push_back(inject_fault(kind));
      EXPECT_FALSE(job_.record.has_ended());
      EXPECT_TRUE(start_epoch());
    }
    return delays;
  }

  ClusterView view_ = make_view(20);
  Job job_ = make_job(1);
  RetryState retry_;
};

TEST(StartupTest, WaitsUntilAllNodesHaveJoinedOrJoiningPauses) {
  ClusterView view = make_view(3);
  EXPECT_TRUE(advance_startup({}, view, 10).has_started);
  view.nodes[1].alive = view.nodes[2].alive = false;
  StartupState state = advance_startup({}, view, 10);
  view.nodes[1].alive = true;
  state = advance_startup(state, view, 11.5);
  EXPECT_FALSE(advance_startup(state, view, 13).has_started);
  EXPECT_TRUE(advance_startup(state, view, 14).has_started);
}

TEST(QueueTest, RunsJobsInOrderOfSubmissionAndFailingOnesLast) {
  const JobSnapshot snapshot =
      make_snapshot({make_job(1, JobState::kComplete), make_job(2, JobState::kStalled),
                     make_job(3, JobState::kUploading), make_job(10)});
  EXPECT_EQ(get_id(select_next_job(snapshot, {}, 5)), 2);
  RetryStates retries{{2, {.error_count = 2, .retry_time = 4}}};
  EXPECT_EQ(get_id(select_next_job(snapshot, retries, 5)), 10);
  retries[10].retry_time = 6;
  EXPECT_EQ(get_id(select_next_job(snapshot, retries, 5)), 2);
  EXPECT_EQ(get_id(select_next_job(snapshot, retries, 3)), 0);
}

TEST(QueueTest, PriorityPrecedesTheOrderOfSubmission) {
  std::vector<Job> jobs{make_job(1), make_job(2), make_job(3), make_job(4, JobState::kRunning)};
  jobs[0].record.specification.priority = std::numeric_limits<std::int32_t>::min();
  jobs[2].record.specification.priority = 1;
  const JobSnapshot snapshot = make_snapshot(jobs);
  EXPECT_EQ(get_id(select_next_job(snapshot, {}, 0)), 3);
  auto positions = nlohmann::json::array();
  for (const Job& job : jobs) positions.push_back(describe_job(job, snapshot).at("queue_position"));
  EXPECT_EQ(positions.dump(), "[3,2,1,null]");
}

TEST(QueueTest, OnlyAJobOfHigherPriorityThatCanRunPreempts) {
  const Job running_job = make_job(1, JobState::kRunning);
  Job job = make_job(2);
  const auto preempts = [&](double epoch_seconds, const std::set<NodeId>& eligible_nodes) {
    return select_preempting_job(make_snapshot({running_job, job}), {}, running_job, epoch_seconds,
                                 make_view(3), eligible_nodes, 0) != nullptr;
  };
  EXPECT_FALSE(preempts(100, {0}));
  job.record.specification.priority = 1;
  EXPECT_TRUE(preempts(0, {0}));
  job.record.specification.memory_bytes = 10 * kGibibyte;
  EXPECT_FALSE(preempts(0, {0}));
  job.record.state = JobState::kStalled;
  EXPECT_FALSE(preempts(59, {0, 1}));
  EXPECT_TRUE(preempts(60, {0, 1}));
}

TEST_F(FaultResponseTest, TransientErrorsBackOffUntilTheJobCommits) {
  EXPECT_THAT(repeat_fault(FaultKind::kTransientError, 7), ElementsAre(0, 2, 4, 8, 15, 15, 15));
  EXPECT_EQ(job_.record.state, JobState::kStalled);
  ++job_.progress.checkpoint.size;
  EXPECT_THAT(repeat_fault(FaultKind::kTransientError, 1), ElementsAre(0));
  EXPECT_EQ(job_.record.state, JobState::kRunning);
}

TEST_F(FaultResponseTest, FifthInternalErrorAtOneCheckpointFailsTheJob) {
  repeat_fault(FaultKind::kInternalError, 4);
  inject_fault(FaultKind::kInternalError);
  EXPECT_EQ(job_.record.state, JobState::kFailed);
  EXPECT_EQ(job_.record.reason, "the cause");
}

TEST_F(FaultResponseTest, ShortageBringsMoreNodesAndSmallerBatchesUntilTheJobFails) {
  std::vector<std::size_t> worker_counts;
  std::vector<std::uint64_t> batch_mebibytes;
  while (!job_.record.has_ended() && start_epoch()) {
    worker_counts.push_back(job_.record.plan.participants.size());
    batch_mebibytes.push_back(job_.record.plan.batch_bytes >> 20);
    inject_fault(FaultKind::kMemoryShortage);
  }
  EXPECT_THAT(worker_counts, ElementsAre(1, 4, 16, 20));
  EXPECT_THAT(batch_mebibytes, ElementsAre(512, 128, 32, 8));
  EXPECT_EQ(job_.record.state, JobState::kFailed);
  EXPECT_EQ(job_.record.reason,
            "job does not fit: it needs more than the cluster's 145 GB of usable memory; the cause");
}

TEST_F(FaultResponseTest, ShortageWhileANodeIsDownWaitsForThatNode) {
  view_.nodes[7].alive = false;
  repeat_fault(FaultKind::kMemoryShortage, 3);
  inject_fault(FaultKind::kMemoryShortage);
  EXPECT_FALSE(job_.record.has_ended());
  EXPECT_FALSE(start_epoch());
  EXPECT_THAT(describe_missing_memory(job_.record, view_), HasSubstr("needs more than 137 GB"));
  view_.nodes[7].alive = true;
  ASSERT_TRUE(start_epoch());
  EXPECT_EQ(job_.record.plan.participants.size(), 20);
}

TEST_F(FaultResponseTest, JobThatKeepsLosingNodesPausesEverLongerButNeverFails) {
  EXPECT_THAT(repeat_fault(FaultKind::kLost, 10), ElementsAre(0, 0, 0, 4, 16, 64, 256, 1024, 3600, 3600));
  // A new coordinator knows only the stored record.
  retry_ = {};
  job_.record = decode_record(encode_record(job_.record)).get<JobRecord>();
  EXPECT_THAT(repeat_fault(FaultKind::kLost, 1), ElementsAre(3600));
  ++job_.progress.checkpoint.size;
  EXPECT_THAT(repeat_fault(FaultKind::kLost, 1), ElementsAre(0));
}

TEST_F(FaultResponseTest, NewCoordinatorContinuesThePauseAfterLosses) {
  repeat_fault(FaultKind::kLost, 4);
  inject_fault(FaultKind::kLost);
  const JobSnapshot snapshot = make_snapshot({job_});
  const RetryStates retries = update_retry_states(snapshot, {{/*deleted job*/ 9, {}}}, 100);
  EXPECT_EQ(retries.size(), 1);
  EXPECT_EQ(get_id(select_next_job(snapshot, update_retry_states(snapshot, retries, 115), 115)), 0);
  EXPECT_EQ(get_id(select_next_job(snapshot, update_retry_states(snapshot, retries, 116), 116)), 1);
}

TEST_F(FaultResponseTest, RecoveryNamesTheCommittedRound) {
  job_.progress.committed_round = 17;
  const JobRecord record = begin_epoch(job_, job_.record.plan, {}, "node 3 stopped", /*unix_time=*/9);
  ASSERT_EQ(record.recovery_count, 1);
  EXPECT_EQ(record.recoveries[0].resumed_from_round, 17);
  EXPECT_EQ(record.started_at, 1);
}

TEST(CandidateTest, UsesExcludedAndDecliningNodesOnlyForTheirMemory) {
  const ClusterView view = make_view(5);
  const Probes probes{
      {1, WorkerReport{.declines_work = true}}, {2, std::nullopt}, {3, WorkerReport{.incarnation = 7}}};
  JobRecord job = make_job(1).record;
  EXPECT_THAT(select_candidates(job, view, {0, 1, 2, 3}, probes), ElementsAre(0));
  job.specification.memory_bytes = 100 * kGibibyte;
  EXPECT_THAT(select_candidates(job, view, {0, 1, 2, 3}, probes), ElementsAre(0, 1, 4));
  EXPECT_THAT(describe_missing_memory(job, view), HasSubstr("needs 107 GB of memory"));
}

}  // namespace
}  // namespace dfamin
