#include "job/scheduler/decisions.h"

#include <gmock/gmock.h>

#include <cmath>

#include "job/records/job_status.h"
#include "job/scheduler/queue_policy.h"
#include "tests/job/test_view.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kUnixTime = 1e9;

Job make_job(JobId job_id, JobState state = JobState::kQueued) {
  return {.name = "job-" + std::to_string(job_id),
          .id = job_id,
          .revision = 100,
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

/// Returns the job that starts next on an idle cluster, or 0.
JobId select_next_id(const JobSnapshot& snapshot, const RetryStates& retries, double now,
                     double seconds_since_retry = 0) {
  const ClusterView view = make_view(1);
  const QueueAction action = select_queue_action({.snapshot = snapshot,
                                                  .view = view,
                                                  .eligible_nodes = {0},
                                                  .retries = retries,
                                                  .now = now,
                                                  .unix_time = kUnixTime,
                                                  .seconds_since_retry = seconds_since_retry});
  return std::holds_alternative<StartJob>(action) ? std::get<StartJob>(action).job.id : 0;
}

/// Whether `job` takes nodes from an earlier job of priority 0, whose epoch has all three and is of `age`.
bool interrupts_running_job(const Job& job, const EpochAge& age, const RetryState& retry = {},
                            double now = 0) {
  const ClusterView view = make_view(3);
  Job running_job = make_job(1, JobState::kRunning);
  running_job.record.specification.requested_worker_count = 3;
  running_job.record.plan = plan_on_healthy_nodes(running_job.record.specification, view);
  const JobSnapshot snapshot = make_snapshot({running_job, job});
  return std::holds_alternative<InterruptJobs>(select_queue_action({.snapshot = snapshot,
                                                                    .view = view,
                                                                    .eligible_nodes = {0, 1, 2},
                                                                    .retries = {{job.id, retry}},
                                                                    .epoch_ages = {{running_job.id, age}},
                                                                    .free_disk_bytes = {1, 1, 1},
                                                                    .now = now,
                                                                    .unix_time = kUnixTime}));
}

/// A running job, and the steps that the scheduler takes for it.
class FaultResponseTest : public testing::Test {
 protected:
  FaultResponseTest() { start_epoch(); }

  /// Returns false if the nodes lack memory.
  bool start_epoch() {
    const std::vector<NodeId> node_ids = view_.get_healthy_node_ids();
    const std::optional plan = plan_epoch(job_.record, view_, {node_ids.begin(), node_ids.end()});
    if (plan) job_.record = begin_epoch(job_, *plan, retry_, "", /*unix_time=*/1);
    ++job_.revision;
    return plan.has_value();
  }

  /// Returns the delay until the next epoch, in seconds.
  double inject_fault(FaultKind kind) {
    return apply_response(
        respond_to_fault(job_, retry_, {kind, {}, "the cause"}, view_, /*now=*/0, kUnixTime));
  }

  /// Returns the delay until the next epoch, or -1 if the kill is ignored.
  double report_oom_kill(const OomKill& kill) {
    const std::optional response =
        respond_to_oom_kill(job_, retry_, {{2, std::nullopt}, {3, WorkerReport{.oom_kill = kill}}},
                            /*plan_bytes=*/7 * kGibibyte, /*now=*/0, kUnixTime);
    return response ? apply_response(*response) : -1;
  }

  void commit_checkpoint(Phase phase, std::uint32_t round) {
    job_.progress.record_commit({{.size = ++commit_count_}, round, phase}, job_.revision);
  }

  double apply_response(const FaultResponse& response) {
    job_.record = response.record;
    if (response.discards_checkpoint) job_ = discard_lost_checkpoint(job_);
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
  std::uint64_t commit_count_ = 0;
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
  EXPECT_EQ(select_next_id(snapshot, {}, 5), 2);
  RetryStates retries{{2, {.error_count = 2, .retry_time = 4}}};
  EXPECT_EQ(select_next_id(snapshot, retries, 5), 10);
  EXPECT_EQ(select_next_id(snapshot, retries, 5, /*seconds_since_retry=*/55), 2);
  retries[10].retry_time = 6;
  EXPECT_EQ(select_next_id(snapshot, retries, 5), 2);
  EXPECT_EQ(select_next_id(snapshot, retries, 3), 0);
}

TEST(QueueTest, OvertakenJobsAreRetriedInTurn) {
  std::vector<Job> jobs{make_job(1, JobState::kStalled), make_job(2, JobState::kStalled), make_job(3),
                        make_job(4, JobState::kStalled)};
  jobs[0].record.is_requeued = jobs[1].record.is_requeued = true;
  RetryStates retries{{1, {.error_count = 2, .retry_time = 3}},
                      {2, {.error_count = 2, .retry_time = 2}},
                      {4, {.error_count = 2, .retry_time = 1}}};
  const auto select_id = [&](double seconds_since_retry) {
    return select_next_id(make_snapshot(jobs), retries, 100, seconds_since_retry);
  };
  EXPECT_EQ(select_id(49), 3);
  EXPECT_EQ(select_id(50), 2);
  retries[2].retry_time = 4;
  EXPECT_EQ(select_id(50), 1);
}

TEST(QueueTest, PriorityPrecedesTheOrderOfSubmission) {
  std::vector<Job> jobs{make_job(1), make_job(2), make_job(3), make_job(4, JobState::kRunning)};
  jobs[0].record.specification.priority = std::numeric_limits<std::int32_t>::min();
  jobs[0].record.deferred_at = kUnixTime;
  jobs[2].record.specification.priority = 1;
  const JobSnapshot snapshot = make_snapshot(jobs);
  EXPECT_EQ(select_next_id(snapshot, {}, 0), 3);
  auto positions = nlohmann::json::array();
  for (const Job& job : jobs) positions.push_back(describe_job(job, snapshot).at("queue_position"));
  EXPECT_EQ(positions.dump(), "[3,2,1,null]");
}

TEST(QueueTest, OnlyAJobOfHigherPriorityThatCanRunPreempts) {
  Job job = make_job(2);
  EXPECT_FALSE(interrupts_running_job(job, {100, 20, 1}));
  job.record.specification.priority = 1;
  EXPECT_TRUE(interrupts_running_job(job, {}));
  job.record.specification.memory_bytes = 100 * kGibibyte;
  EXPECT_FALSE(interrupts_running_job(job, {}));
  job.record.specification.memory_bytes = 10 * kGibibyte;
  job.record.state = JobState::kStalled;
  EXPECT_FALSE(interrupts_running_job(job, {59, 20, 1}));
  EXPECT_TRUE(interrupts_running_job(job, {60, 20, 1}));
  EXPECT_FALSE(interrupts_running_job(job, {.seconds = 1000, .commit_count = 0}));
  EXPECT_FALSE(interrupts_running_job(job, {199, 100, 1}));
  EXPECT_TRUE(interrupts_running_job(job, {200, 100, 1}));
}

TEST_F(FaultResponseTest, TransientErrorsBackOffUntilTheJobCommits) {
  EXPECT_THAT(repeat_fault(FaultKind::kTransientError, 7), ElementsAre(0, 2, 4, 8, 15, 15, 15));
  EXPECT_EQ(job_.record.state, JobState::kStalled);
  ++job_.progress.checkpoint.size;
  EXPECT_THAT(repeat_fault(FaultKind::kTransientError, 1), ElementsAre(0));
  EXPECT_EQ(job_.record.state, JobState::kRunning);
}

TEST_F(FaultResponseTest, DamagedScratchFilesStallTheJobOnlyIfTheyRecurOnANode) {
  std::vector<double> delays;
  for (const NodeId node_id : {0, 1, 2, 0, 0}) {
    const Fault fault{.kind = FaultKind::kDamagedScratch, .cause = "damaged page", .reporter = node_id};
    delays.push_back(apply_response(respond_to_fault(job_, retry_, fault, view_, /*now=*/0, kUnixTime)));
    ASSERT_TRUE(start_epoch());
    EXPECT_EQ(job_.get_state(), delays.back() == 0 ? JobState::kRunning : JobState::kStalled);
  }
  EXPECT_THAT(delays, ElementsAre(0, 0, 0, 0, 2));
}

TEST_F(FaultResponseTest, StalledJobIsQueuedOnceItWaitsOnlyForAnotherJob) {
  const auto review_job = [&](double now) {
    const std::optional record = review_stalled_job(job_.record, retry_, view_, now);
    if (record) job_.record = decode_record(encode_record(*record)).get<JobRecord>();
    return record ? describe_job(job_, make_snapshot({job_, make_job(2)})) : nlohmann::json();
  };
  repeat_fault(FaultKind::kTransientError, 1);
  const double pause_end = inject_fault(FaultKind::kTransientError);
  EXPECT_EQ(review_job(pause_end - 1), nullptr);
  nlohmann::json status = review_job(pause_end);
  EXPECT_EQ(status["state"], "queued");
  EXPECT_EQ(status["reason"], nullptr);
  EXPECT_EQ(status["queue_position"], 2);
  EXPECT_EQ(review_job(pause_end), nullptr);

  job_.record.specification.memory_bytes = get_usable_memory(view_, view_.get_healthy_node_ids());
  view_.nodes[7].alive = view_.nodes[8].alive = false;
  EXPECT_EQ(review_job(pause_end)["state"], "stalled");
  view_.nodes[8].alive = true;
  EXPECT_THAT(review_job(pause_end).value("reason", ""), HasSubstr("the 19 healthy ones"));
  view_.nodes[7].alive = true;
  EXPECT_EQ(review_job(pause_end)["state"], "queued");

  ASSERT_TRUE(start_epoch());
  EXPECT_EQ(job_.get_state(), JobState::kRunning);
  EXPECT_EQ(inject_fault(FaultKind::kTransientError), 2 * pause_end);
  EXPECT_EQ(job_.get_state(), JobState::kStalled);
}

TEST_F(FaultResponseTest, RequeuedJobIsStalledAgainWhenTheSameShortageReturns) {
  job_.record.specification.memory_bytes = get_usable_memory(view_, view_.get_healthy_node_ids());
  for (int outage = 0; outage < 2; ++outage) {
    view_.nodes[7].alive = false;
    job_.record = stall_for_memory(job_, "", view_).value_or(job_.record);
    EXPECT_EQ(job_.get_state(), JobState::kStalled);
    EXPECT_FALSE(stall_for_memory(job_, "", view_));
    view_.nodes[7].alive = true;
    job_.record = review_stalled_job(job_.record, retry_, view_, /*now=*/0).value_or(job_.record);
    EXPECT_EQ(job_.get_state(), JobState::kQueued);
  }
}

TEST_F(FaultResponseTest, FifthInternalErrorAtOneCheckpointFailsTheJob) {
  repeat_fault(FaultKind::kInternalError, 4);
  inject_fault(FaultKind::kInternalError);
  EXPECT_EQ(job_.record.state, JobState::kFailed);
  EXPECT_EQ(job_.record.reason, "the cause");
}

TEST_F(FaultResponseTest, ShortageBringsMoreNodesAndSmallerBatchesUntilTheJobStalls) {
  std::vector<std::size_t> worker_counts;
  std::vector<std::uint64_t> batch_mebibytes;
  std::vector<TransferMode> transfer_modes;
  while (!job_.record.has_ended() && start_epoch()) {
    transfer_modes.push_back(job_.record.memory.transfer_mode);
    worker_counts.push_back(job_.record.plan.participants.size());
    batch_mebibytes.push_back(job_.record.plan.batch_bytes >> 20);
    inject_fault(FaultKind::kMemoryShortage);
  }
  EXPECT_THAT(worker_counts, ElementsAre(1, 4, 16, 20, 20));
  EXPECT_THAT(batch_mebibytes, ElementsAre(512, 128, 32, 8, 8));
  using enum TransferMode;
  EXPECT_THAT(transfer_modes, ElementsAre(kConcurrent, kSerial, kSerial, kSerial, kPaused));
  EXPECT_EQ(job_.record.state, JobState::kStalled);
  EXPECT_TRUE(exceeds_cluster_memory(job_.record, view_));
  EXPECT_EQ(job_.record.reason,
            "job does not fit: it needs more than the cluster's 145 GB of usable memory, and resumes when "
            "memory is added; the cause");
}

TEST_F(FaultResponseTest, JobThatFitsNoPlanGoesLastAndIsTriedAgainWithinAMinuteOrOnMoreMemory) {
  repeat_fault(FaultKind::kMemoryShortage, 4);
  inject_fault(FaultKind::kMemoryShortage);
  EXPECT_EQ(select_next_id(make_snapshot({job_, make_job(2)}),
                           {{job_.id, {.error_count = retry_.error_count, .retry_time = 1}}}, 60),
            2);
  expire_shortages(job_.record, retry_, view_, /*now=*/10);
  EXPECT_FALSE(start_epoch());
  expire_shortages(job_.record, retry_, view_, /*now=*/55);
  ASSERT_TRUE(start_epoch());
  EXPECT_FALSE(exceeds_cluster_memory(job_.record, view_));

  inject_fault(FaultKind::kMemoryShortage);
  EXPECT_TRUE(exceeds_cluster_memory(job_.record, view_));
  view_ = make_view(21);
  EXPECT_FALSE(exceeds_cluster_memory(job_.record, view_));
  expire_shortages(job_.record, retry_, view_, /*now=*/10);
  EXPECT_TRUE(start_epoch());
  EXPECT_EQ(job_.record.memory.transfer_mode, TransferMode::kConcurrent);
  EXPECT_EQ(job_.record.memory.reduction_count, 0);
}

TEST_F(FaultResponseTest, JobThatKeepsLosingWorkersWithoutACommitStalls) {
  for (int index = 0; index < 8; ++index) {
    EXPECT_EQ(inject_fault(FaultKind::kLost), 0);
    job_.record.add_recovery({.time = kUnixTime});
  }
  retry_ = {};  // The coordinator is lost too.
  EXPECT_EQ(inject_fault(FaultKind::kLost), 1);
  EXPECT_THAT(job_.record.reason, HasSubstr("8 recoveries without a commit"));
  ASSERT_TRUE(start_epoch());
  job_.progress.committed_at = kUnixTime + 1;
  EXPECT_EQ(inject_fault(FaultKind::kLost), 0);
}

TEST_F(FaultResponseTest, OnlyRepeatedLossesOfOneNodeLengthenThePause) {
  for (int index = 0; index < 20; ++index)
    job_.record.add_recovery({.cause = std::to_string(index) + " stopped", .time = kUnixTime});
  EXPECT_EQ(inject_fault(FaultKind::kLost), 1);
  const std::string cause = job_.record.interruption;
  ASSERT_TRUE(start_epoch());
  for (int index = 0; index < 20; ++index) job_.record.add_recovery({.cause = cause, .time = kUnixTime});
  EXPECT_EQ(inject_fault(FaultKind::kLost), 60);
}

TEST_F(FaultResponseTest, PreemptionsDoNotCountAsLostWorkers) {
  const std::string cause = requeue_job(job_.record, describe_interruption("urgent")).interruption;
  for (int index = 0; index < 20; ++index) job_.record.add_recovery({.cause = cause, .time = kUnixTime});
  EXPECT_EQ(inject_fault(FaultKind::kLost), 0);
}

TEST(CandidateSelectionTest, NodeThatDeclinesWorkIsNoSubstitute) {
  const JobRecord job = make_job(1, JobState::kRunning).record;
  const std::vector<NodeId> suspects{0};
  EXPECT_TRUE(can_run_without(job, make_view(2), {0, 1}, {{1, WorkerReport{}}}, suspects));
  EXPECT_FALSE(
      can_run_without(job, make_view(2), {0, 1}, {{1, WorkerReport{.declines_work = true}}}, suspects));
}

TEST(QueueTest, UrgentJobThatRanOutOfMemoryIsRetriedBesideALongJob) {
  Job job = make_job(2, JobState::kStalled);
  job.record.specification.priority = 1;
  job.record.memory.required_bytes = 100 * kGibibyte;
  EXPECT_FALSE(interrupts_running_job(job, {100, 20, 1}, {.shortage_expiry_time = 50}, /*now=*/49));
  EXPECT_TRUE(interrupts_running_job(job, {100, 20, 1}, {.shortage_expiry_time = 50}, /*now=*/50));
}

TEST_F(FaultResponseTest, ShortageWhileANodeIsDownWaitsForThatNode) {
  view_.nodes[7].alive = false;
  repeat_fault(FaultKind::kMemoryShortage, 4);
  inject_fault(FaultKind::kMemoryShortage);
  EXPECT_FALSE(job_.record.has_ended());
  EXPECT_FALSE(start_epoch());
  EXPECT_FALSE(exceeds_cluster_memory(job_.record, view_));
  EXPECT_THAT(describe_missing_memory(job_.record, view_), HasSubstr("needs more than 137 GB"));
  view_.nodes[7].alive = true;
  ASSERT_TRUE(start_epoch());
  EXPECT_EQ(job_.record.plan.participants.size(), 20);
}

TEST_F(FaultResponseTest, ShortageAfterARefusedScratchFileBringsMoreNodes) {
  EXPECT_THAT(repeat_fault(FaultKind::kRefusedScratch, 6), ElementsAre(0, 2, 4, 8, 15, 15));
  EXPECT_EQ(job_.record.plan.participants.size(), 20);
}

TEST_F(FaultResponseTest, ShortageDuringTransfersNeverFailsTheJob) {
  repeat_fault(FaultKind::kMemoryContention, 10);
  EXPECT_EQ(job_.record.state, JobState::kRunning);
}

TEST_F(FaultResponseTest, SmallNodeThatCannotHoldItsShareIsLeftOut) {
  view_.nodes[0].memory_limit_bytes = kGibibyte;
  repeat_fault(FaultKind::kMemoryShortage, 4);
  EXPECT_THAT(job_.record.plan.get_node_ids(), testing::Contains(0));
  repeat_fault(FaultKind::kMemoryShortage, 1);
  EXPECT_THAT(job_.record.plan.get_node_ids(), testing::Not(testing::Contains(0)));
}

TEST_F(FaultResponseTest, LostNodesNeitherPauseTheJobNorShrinkItsBatches) {
  const std::uint64_t batch_bytes = job_.record.plan.batch_bytes;
  EXPECT_THAT(repeat_fault(FaultKind::kLost, 100), testing::Each(0));
  EXPECT_EQ(job_.record.plan.batch_bytes, batch_bytes);
}

TEST_F(FaultResponseTest, EachOomKillOfTheJobPausesItOnce) {
  EXPECT_EQ(report_oom_kill({.job_id = 2, .epoch = 1}), -1);
  std::vector<double> delays;
  for (const Revision epoch : {1, 1, 2, 3, 4, 5}) delays.push_back(report_oom_kill({job_.id, epoch}));
  EXPECT_THAT(delays, ElementsAre(1, -1, 4, 16, 60, 60));
  EXPECT_THAT(job_.record.reason, HasSubstr("the kernel killed node 3 for lack of memory"));
  ASSERT_TRUE(start_epoch());
  EXPECT_GT(job_.record.plan.participants.size(), 1);
}

TEST_F(FaultResponseTest, NewCoordinatorWaitsOnlyForTheRestOfAPause) {
  for (const Revision epoch : {1, 2, 3}) report_oom_kill({job_.id, epoch});
  job_.record = decode_record(encode_record(job_.record)).get<JobRecord>();
  const JobSnapshot snapshot = make_snapshot({job_});
  const RetryStates retries = update_retry_states(snapshot, {{/*deleted job*/ 9, {}}}, 100, kUnixTime + 10);
  EXPECT_EQ(retries.size(), 1);
  EXPECT_EQ(select_next_id(snapshot, retries, 105), 0);
  EXPECT_EQ(select_next_id(snapshot, retries, 106), 1);
}

TEST_F(FaultResponseTest, JobThatHasResumedKeepsItsQueuePositionAfterAPreemption) {
  repeat_fault(FaultKind::kTransientError, 3);
  EXPECT_EQ(job_.get_state(), JobState::kStalled);
  commit_checkpoint(Phase::kRounds, 1);
  EXPECT_EQ(job_.get_state(), JobState::kRunning);
  job_.record = requeue_job(job_.record, describe_interruption("urgent"));
  const JobSnapshot snapshot = make_snapshot({job_, make_job(2)});
  RetryStates retries = update_retry_states(snapshot, {{job_.id, retry_}}, 100, kUnixTime);
  EXPECT_EQ(select_next_id(snapshot, retries, 100), 1);
  retry_ = retries[job_.id];
  ASSERT_TRUE(start_epoch());
  EXPECT_EQ(job_.record.state, JobState::kRunning);
}

TEST_F(FaultResponseTest, LostCheckpointsGiveWayToThoseOfEarlierPhasesInOneNewAttempt) {
  job_.record.rejection_count = 1;
  job_.record.add_recovery({.resumed_from_round = 3});
  commit_checkpoint(Phase::kReachability, 0);
  for (const std::uint32_t round : {3, 8}) commit_checkpoint(Phase::kRounds, round);
  commit_checkpoint(Phase::kOutput, 9);
  job_.record.add_recovery({.resumed_from_round = 9});
  std::vector<Phase> phases;
  for (int index = 0; index < 6; ++index) {
    EXPECT_THAT(repeat_fault(FaultKind::kLostSegment, 1), ElementsAre(0));
    const CheckpointRef checkpoint = job_.progress.get_resume_checkpoint();
    phases.push_back(checkpoint.phase);
    EXPECT_EQ(job_.record.recoveries[1].resumed_from_round, checkpoint.round);
  }
  using enum Phase;
  EXPECT_THAT(phases, ElementsAre(kOutput, kRounds, kRounds, kReachability, kReachability, kLoad));
  EXPECT_EQ(job_.record.recoveries[0].resumed_from_round, 3);
  EXPECT_EQ(job_.record.attempt, 2);
  EXPECT_EQ(job_.record.rejection_count, 1);
}

TEST_F(FaultResponseTest, LossThatRecursAfterAFallbackRestartsFromTheInput) {
  using enum Phase;
  for (const Phase phase : {kReachability, kRounds, kOutput}) commit_checkpoint(phase, 3);
  for (const Phase expected_phase : {kOutput, kLoad, kOutput}) {
    if (job_.progress.get_resume_checkpoint().phase == kLoad) commit_checkpoint(kOutput, 3);
    commit_checkpoint(kVerification, 3);
    repeat_fault(FaultKind::kLostSegment, 2);
    job_.progress = decode_record(encode_record(job_.progress)).get<ProgressRecord>();
    EXPECT_EQ(job_.progress.get_resume_checkpoint().phase, expected_phase);
  }
}

TEST_F(FaultResponseTest, FaultThatIsDetectedAgainAfterAFailedWriteGetsTheSameResponse) {
  using enum FaultKind;
  for (const FaultKind kind :
       {kLostSegment, kTransientError, kDamagedScratch, kRefusedScratch, kInternalError}) {
    commit_checkpoint(Phase::kRounds, 3);
    for (int epoch = 0; epoch < 4; ++epoch) {
      const Fault fault{.kind = kind, .cause = "the cause"};
      const FaultResponse first = respond_to_fault(job_, retry_, fault, view_, /*now=*/0, kUnixTime);
      const FaultResponse second = respond_to_fault(job_, first.retry, fault, view_, /*now=*/0, kUnixTime);
      EXPECT_EQ(second.discards_checkpoint, first.discards_checkpoint);
      EXPECT_EQ(second.retry.error_count, first.retry.error_count);
      EXPECT_EQ(second.retry.internal_error_count, first.retry.internal_error_count);
      EXPECT_EQ(encode_record(second.record), encode_record(first.record));
      apply_response(second);
      ASSERT_TRUE(start_epoch());
    }
  }
}

TEST_F(FaultResponseTest, JobWhoseEstimateOutgrowsTheClusterExceedsItsMemory) {
  job_.record.specification.memory_bytes = 200'000'000'000;
  job_.record = stall_for_memory(job_, "", view_).value_or(job_.record);
  EXPECT_TRUE(exceeds_cluster_memory(job_.record, view_));
  EXPECT_THAT(job_.record.reason, HasSubstr("it needs 200 GB of memory, more than the cluster's 145 GB"));
  EXPECT_FALSE(stall_for_memory(job_, "", view_));
  view_.nodes[7].alive = false;
  EXPECT_FALSE(exceeds_cluster_memory(job_.record, view_));
}

TEST_F(FaultResponseTest, RepeatedGroupingIsPlannedWithItsOwnDemand) {
  const JobDemand demand{5, 6, 7, 8, 9};
  job_.record.specification.shards = {
      .shape = {.shard_count = 1}, .records = {.size = 1}, .mapping = {.size = 2}, .grouping_demand = demand};
  job_.record = decode_record(encode_record(job_.record)).get<JobRecord>();
  const JobSpecification job = discard_lost_checkpoint(job_).record.specification;
  EXPECT_TRUE(job.needs_grouping());
  EXPECT_EQ(nlohmann::json(job.get_demand()), nlohmann::json(demand));
}

TEST_F(FaultResponseTest, NumbersOfCommittedSavesAreNeverReused) {
  job_.progress.latest_save_number = 5;
  job_ = discard_lost_checkpoint(job_);
  ASSERT_TRUE(start_epoch());
  EXPECT_EQ(job_.record.plan.latest_save_number, 5);
}

TEST_F(FaultResponseTest, RecoveryNamesTheCommittedRound) {
  job_.progress.committed_round = 17;
  const JobRecord record = begin_epoch(job_, job_.record.plan, {}, "node 3 stopped", /*unix_time=*/9);
  ASSERT_EQ(record.recovery_count, 1);
  EXPECT_EQ(record.recoveries[0].resumed_from_round, 17);
  EXPECT_EQ(record.started_at, 1);
}

std::set<NodeId> make_node_range(NodeId first, NodeId end) {
  std::set<NodeId> node_ids;
  for (NodeId node_id = first; node_id < end; ++node_id) node_ids.insert(node_id);
  return node_ids;
}

TEST(AvoidanceTest, SuccessiveJobsTogetherLeaveOutATwentieth) {
  const auto select_nodes = [](NodeId excluded_count) {
    return select_avoided_nodes(make_job(1).record, make_view(60), make_node_range(excluded_count, 60), {},
                                {30, 20, 10});
  };
  EXPECT_THAT(select_nodes(0), ElementsAre(30, 20, 10));
  EXPECT_THAT(select_nodes(2), ElementsAre(30));
  EXPECT_THAT(select_nodes(3), ElementsAre());
  EXPECT_THAT(select_nodes(9), ElementsAre());
}

TEST(AvoidanceTest, NeverBringsInANodeThatDeclinesWork) {
  const ClusterView view = make_view(40);
  const Probes probes{{5, WorkerReport{.declines_work = true}}};
  JobRecord job = make_job(1).record;
  // The smallest such job that needs all other nodes.
  while (can_run_without(job, view, make_node_range(0, 40), probes, std::vector<NodeId>{7}))
    job.specification.memory_bytes += kGibibyte;
  ASSERT_FALSE(select_candidates(job, view, make_node_range(0, 40), probes).contains(5));
  EXPECT_THAT(select_avoided_nodes(job, view, make_node_range(0, 40), probes, {7}), ElementsAre());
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
