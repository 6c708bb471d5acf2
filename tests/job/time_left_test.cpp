#include <gmock/gmock.h>

#include "job/records/job_history.h"
#include "job/worker/progress_meter.h"

namespace dfamin {
namespace {

constexpr std::uint64_t kStateCount = 1'000'000;

/// With the defaults it takes 100 s: 20 before the rounds, 60 in them and 20 after them.
struct SimulatedRun {
  double time_factor = 1;
  double rounds_time_factor = 1;  ///< Applies to the rounds in addition.
  std::uint32_t round_count = 120;
};

struct Sample {
  double elapsed_seconds = 0;
  double estimated_seconds = 0;
};

struct Outcome {
  JobSummary summary;
  double seconds = 0;
  std::size_t poll_count = 0;
  std::vector<Sample> estimates;
};

/// Estimates the time left four times between any two reports of progress.
Outcome simulate_run(const SimulatedRun& run, const std::vector<JobSummary>& history = {}) {
  Job job{.record = {.state = JobState::kRunning,
                     .specification = {.shape = {kStateCount, 2, 0}},
                     .plan = {.participants = {{}}}}};
  job.progress.usage.workers = {0};
  ProgressMeter meter(job.progress, /*now=*/0);
  Outcome outcome;
  const auto compute = [&](const Progress& progress, double seconds) {
    constexpr int kPollCount = 4;
    meter.record_progress(progress, outcome.seconds);
    for (int poll = 0; poll < kPollCount; ++poll, ++outcome.poll_count) {
      const TimeEstimate estimate =
          estimate_from_history(history, job, outcome.seconds).value_or(TimeEstimate{});
      if (estimate.seconds_left > 0) outcome.estimates.push_back({outcome.seconds, estimate.seconds_left});
      outcome.seconds += run.time_factor * seconds / kPollCount;
    }
  };
  compute({Phase::kLoad}, 8);
  compute({Phase::kReachability}, 4);
  compute({Phase::kIndex}, 8);
  for (std::uint32_t round = 0; round < run.round_count; ++round)
    compute({Phase::kRounds, round, 1 + kStateCount * round / run.round_count}, run.rounds_time_factor / 2);
  compute({Phase::kOutput, run.round_count, kStateCount}, 5);
  compute({Phase::kVerification, run.round_count, kStateCount}, 15);
  meter.record_progress({Phase::kDone, run.round_count, kStateCount}, outcome.seconds);
  job.record.state = JobState::kComplete;
  outcome.summary =
      decode_record(make_history_update("job", job.record, job.progress).value_or(Operation{}).value);
  return outcome;
}

double get_error_seconds(const Outcome& outcome, const Sample& sample) {
  return std::abs(sample.elapsed_seconds + sample.estimated_seconds - outcome.seconds);
}

TEST(TimeLeftTest, FollowsARunThatIsTwiceAsFastOrTwiceAsSlowAsThePreviousOne) {
  const JobSummary previous = simulate_run({}).summary;
  EXPECT_LE(previous.milestones.size(), 24);
  for (const double time_factor : {0.5, 1.0, 2.0}) {
    const Outcome outcome = simulate_run({.time_factor = time_factor}, {previous});
    EXPECT_GT(outcome.estimates.size(), outcome.poll_count * 9 / 10) << time_factor;
    for (const Sample& sample : outcome.estimates)
      ASSERT_LT(get_error_seconds(outcome, sample), 0.01) << time_factor << " " << sample.elapsed_seconds;
  }
}

TEST(TimeLeftTest, ApproachesThePaceOfRoundsThatAreTwiceAsFastOrTwiceAsSlow) {
  const JobSummary previous = simulate_run({}).summary;
  for (const double time_factor : {0.5, 2.0}) {
    const Outcome outcome = simulate_run({.rounds_time_factor = time_factor}, {previous});
    EXPECT_GT(outcome.estimates.size(), outcome.poll_count * 9 / 10) << time_factor;
    for (const Sample& sample : outcome.estimates) {
      if (sample.elapsed_seconds < outcome.seconds / 2) continue;
      ASSERT_LT(get_error_seconds(outcome, sample), 0.15 * outcome.seconds)
          << time_factor << " " << sample.elapsed_seconds;
    }
  }
}

TEST(TimeLeftTest, IgnoresTheDurationOfAFarSlowerReference) {
  const Outcome outcome = simulate_run({}, {simulate_run({.time_factor = 50, .round_count = 500}).summary});
  for (const Sample& sample : outcome.estimates)
    ASSERT_LT(sample.estimated_seconds, 6 * sample.elapsed_seconds);
}

TEST(TimeLeftTest, IsAbsentFromTheRoundsOfAnInputOfHalfOrTwiceTheDepth) {
  const JobSummary previous = simulate_run({}).summary;
  for (const std::uint32_t round_count : {60, 240}) {
    const Outcome outcome = simulate_run({.round_count = round_count}, {previous});
    // The first 24 rounds do not tell the inputs apart.
    for (const Sample& sample : outcome.estimates) {
      if (sample.elapsed_seconds > 33) {
        ASSERT_GE(sample.elapsed_seconds, 20 + round_count / 2) << round_count;
      }
    }
  }
}

TEST(TimeLeftTest, IsWithdrawnFromAJobThatStopsAdvancing) {
  const std::vector history{simulate_run({}).summary};
  Job job{.record = {.specification = {.shape = {kStateCount, 2, 0}}, .plan = {.participants = {{}}}}};
  job.progress.milestones = {{Phase::kLoad}, {Phase::kRounds, 0, 1, /*seconds=*/20}};
  const auto estimate_at = [&](double seconds) {
    return estimate_from_history(history, job, seconds).value_or(TimeEstimate{}).seconds_left;
  };
  EXPECT_DOUBLE_EQ(estimate_at(20), 80);
  EXPECT_GT(estimate_at(30), 80);
  EXPECT_LT(estimate_at(45), 0);
}

TEST(TimeLeftTest, ReferenceIsTheLatestSimilarJobWithMilestones) {
  const std::vector<Milestone> milestones = simulate_run({}).summary.milestones;
  const std::vector<JobSummary> history{
      {"older", JobState::kComplete, /*finished_at=*/10, /*transition_count=*/4000, /*worker_count=*/1,
       /*state_count=*/2000, milestones},
      {"similar", JobState::kComplete, 20, 2000, 1, 1000, milestones},
      {"smaller", JobState::kComplete, 30, 1999, 1, 1000, milestones},
      {"more-workers", JobState::kComplete, 30, 4000, 3, 2000, milestones},
      {"failed", JobState::kFailed, 30, 4000, 1, 2000, milestones},
      decode_record(R"({"version":3,"name":"of-0.4.0","state":4,"finished_at":30.0,"transition_count":4000,)"
                    R"("worker_count":1,"phase_seconds":{"load":1.0}})")};
  const Job job{.record = {.specification = {.shape = {2000, 2, 0}}, .plan = {.participants = {{}}}}};
  const TimeEstimate estimate = estimate_from_history(history, job, 0).value_or(TimeEstimate{});
  EXPECT_EQ(estimate.reference_name, "similar");
  EXPECT_LT(estimate.seconds_left, 0);
}

}  // namespace
}  // namespace dfamin
