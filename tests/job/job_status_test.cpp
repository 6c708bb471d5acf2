#include "job/records/job_status.h"

#include <gmock/gmock.h>

#include "api/progress_text.h"
#include "job/scheduler/decisions.h"
#include "job/scheduler/quorum_watch.h"
#include "job/worker/progress_meter.h"

namespace dfamin {
namespace {

using nlohmann::json;

/// Was created at 1000, submitted at 1010 and started at 1015, and computed for 20 s.
Job make_running_job() {
  Job job{.name = "nightly", .revision = 5, .progress_revision = 6};
  job.record = {.state = JobState::kRunning,
                .specification = {.shape = {2000, 2, 0}},
                .plan = {.participants = {{}}},
                .created_at = 1000,
                .submitted_at = 1010,
                .started_at = 1015};
  job.progress.advanced_at = 1035;
  job.progress.current = {Phase::kRounds, 7};
  job.progress.phase_seconds = {{"load", 5}, {"rounds", 15}};
  return job;
}

TEST(JobStatusTest, TimeWithoutProgressBecomesAnOutageWhenTheEpochIsReplaced) {
  Job job = make_running_job();
  json status = describe_job(job, {}, /*now=*/1045);
  EXPECT_EQ(status["phase_seconds"], json({{"upload", 10}, {"queue", 5}, {"load", 5}, {"rounds", 25}}));
  EXPECT_EQ(get_idle_seconds(status), 10);

  job.record = begin_epoch(job, job.record.plan, {}, "node 3 stopped", /*unix_time=*/1100);
  job.revision = 7;
  status = describe_job(job, {}, /*now=*/1102);
  EXPECT_EQ(status["phase_seconds"],
            json({{"upload", 10}, {"queue", 5}, {"load", 5}, {"rounds", 15}, {"outage", 67}}));
  EXPECT_EQ(status["elapsed_seconds"], 102);
  EXPECT_TRUE(status["step"].is_null());
  EXPECT_THAT(describe_recovery(status["recoveries"][0]), testing::HasSubstr("in rounds: node 3 stopped"));
}

TEST(JobStatusTest, TimeAfterAPreemptionCountsAsQueued) {
  Job job = make_running_job();
  job.record = requeue_job(job.record, "urgent");
  job.revision = 7;
  const json expected = {{"upload", 10}, {"queue", 70}, {"load", 5}, {"rounds", 15}, {"outage", 0}};
  EXPECT_EQ(describe_job(job, {}, /*now=*/1100)["phase_seconds"], expected);
  job.record = begin_epoch(job, {.participants = {{}}}, {}, job.record.interruption, /*unix_time=*/1100);
  EXPECT_EQ(describe_job(job, {}, /*now=*/1100)["phase_seconds"], expected);
}

TEST(JobStatusTest, WaitAfterAPreemptionStaysQueuedWhenTheJobIsCancelled) {
  Job job = make_running_job();
  job.record = requeue_job(job.record, "urgent");
  job.record = make_cancelled_record(job);
  EXPECT_NEAR(describe_job(job, {})["phase_seconds"]["outage"], 0, 0.001);
}

TEST(JobStatusTest, CauseNamesAllLostWorkers) {
  ClusterView view;
  EpochPlan plan;
  for (NodeId node_id = 0; node_id < 5; ++node_id) {
    view.nodes[node_id] = {.alive = node_id != 0};
    plan.participants.push_back({node_id});
  }
  EXPECT_EQ(describe_lost_workers(plan, view, {}), "");
  const Probes probes{{1, std::nullopt}, {2, WorkerReport{}}, {3, WorkerReport{.incarnation = 1}}};
  EXPECT_EQ(describe_lost_workers(plan, view, probes), "; in all, 3 nodes (0, 1, 3) were lost");
}

TEST(JobStatusTest, LostWorkerIsExcludedBeforeItsLeaseExpires) {
  ClusterView view;
  Job job;
  for (NodeId node_id = 0; node_id < 4; ++node_id) {
    view.nodes[node_id] = {.alive = node_id != 0};
    job.record.plan.participants.push_back({node_id});
  }
  const Probes probes{{1, std::nullopt}, {2, WorkerReport{}}, {3, WorkerReport{}}};
  EXPECT_THAT(list_excluded_nodes(job, {.participants = {{2}}}, view, /*eligible_nodes=*/{1, 2, 3}, probes),
              testing::ElementsAre(0, 1));
}

TEST(JobStatusTest, HistoryKeepsJobsOfOneSizeForEachWorkerCount) {
  const auto get_key = [](std::size_t worker_count) {
    ProgressRecord progress;
    progress.usage.workers.resize(worker_count);
    return make_history_update("job", {.state = JobState::kComplete}, progress).value_or(Operation{}).key;
  };
  EXPECT_NE(get_key(5), get_key(1));
}

TEST(JobStatusTest, HashRoundsAndJumpsShowProgressButNoEstimate) {
  Job job = make_running_job();
  ProgressMeter meter(job.progress, /*now=*/0);
  meter.record_step({"hashing"}, 1);
  EXPECT_EQ(describe_position(describe_job(job, {})), "round 7, hashing");

  meter.record_progress({Phase::kRounds, 8, 1200}, 2);
  meter.record_operation_count(4, 2);
  meter.record_step({"jump"}, 3);
  meter.record_operation_count(10, 3);
  meter.record_operation_count(67, 4);
  meter.record_operation_count(67, 60);
  EXPECT_EQ(job.progress.phase_seconds["rounds"], 15 + 4);
  const json status = describe_job(job, {});
  EXPECT_EQ(describe_position(status), "round 8, 1.2k blocks, jump, exchange 57");
  EXPECT_EQ(describe_time_left(status), "unknown: no complete job had a similar size and worker count");
}

TEST(JobStatusTest, TimeWithNeitherProgressNorAWriteIsAnOutage) {
  Job job = make_running_job();
  ProgressMeter meter(job.progress, /*now=*/0);
  for (int now = 1; now <= 10; ++now) meter.record_write(now);
  meter.record_write(40);
  meter.record_progress({Phase::kRounds, 8}, 41);
  meter.record_progress({Phase::kRounds, 9}, 61);
  EXPECT_EQ(json(job.progress.phase_seconds), json({{"load", 5}, {"rounds", 15 + 11}, {"outage", 30 + 20}}));
}

TEST(JobStatusTest, CauseNamesALossOfTheQuorumOnlyOnEvidence) {
  constexpr Revision kEpoch = 5;
  ClusterView view;
  for (NodeId node_id = 0; node_id < 3; ++node_id) view.nodes[node_id] = {.alive = true, .voter = true};
  view.nodes[0].alive = false;
  QuorumWatch watch;
  watch.record_connection(false, kEpoch, /*now=*/0);
  watch.record_connection(true, kEpoch, /*now=*/1);
  EXPECT_EQ(watch.explain_fault("fault", kEpoch, view, /*now=*/2), "fault");
  watch.record_connection(false, kEpoch, /*now=*/3);
  EXPECT_EQ(watch.explain_fault("fault", kEpoch, view, /*now=*/5),
            "the quorum was lost 4.00 s earlier; fault");
  EXPECT_EQ(watch.explain_fault("fault", kEpoch, view, /*now=*/60), "fault");
  // The epoch began after this node was paused.
  EXPECT_EQ(watch.explain_fault("fault", kEpoch + 1, view, /*now=*/5), "fault");
  watch.forget_loss();
  view.nodes[1].registration_revision = kEpoch + 1;
  EXPECT_EQ(watch.explain_fault("fault", kEpoch, view, /*now=*/5), "fault");
  view.nodes[2].registration_revision = kEpoch + 1;
  EXPECT_EQ(watch.explain_fault("fault", kEpoch, view, /*now=*/60),
            "most voters were down or had no quorum; fault");
}

TEST(JobStatusTest, RateOfTheOutputGivesNoEstimateForTheVerification) {
  Job job = make_running_job();
  ProgressMeter meter(job.progress, /*now=*/0);
  meter.record_progress({Phase::kOutput, 8, 1200}, 0);
  meter.record_step({"writing rows", 0, 2000, 1}, 0);
  meter.record_step({"writing rows", 1000, 2000, 1}, 10);
  EXPECT_LT(job.progress.seconds_left, 0);
  meter.record_progress({Phase::kVerification, 8, 1200}, 20);
  meter.record_step({"checking the result", 0, 2000, 0}, 21);
  EXPECT_LT(job.progress.seconds_left, 0);
}

TEST(JobStatusTest, EstimateExtrapolatesTheSweepsAndExpires) {
  Job job = make_running_job();
  ProgressMeter meter(job.progress, /*now=*/0);
  meter.record_progress({Phase::kVerification, 8, 1200}, 0);
  const auto describe_after = [&](double seconds) {
    return describe_job(job, {}, job.progress.advanced_at + seconds);
  };
  meter.record_step({"first", 500, 2000, 1}, 0);  // A resumed sweep.
  EXPECT_EQ(describe_time_left(describe_after(0)), "unknown until this step advances");
  meter.record_step({"first", 1000, 2000, 1}, 10);
  EXPECT_EQ(describe_position(describe_after(0)), "first 50% (20.0 s more)");
  EXPECT_EQ(describe_time_left(describe_after(5)), "about 55.0 s");
  meter.record_step({"last", 0, 2000, 0}, 30);
  EXPECT_EQ(describe_after(0)["seconds_left"], 40);
  EXPECT_TRUE(describe_after(41)["seconds_left"].is_null());
}

}  // namespace
}  // namespace dfamin
