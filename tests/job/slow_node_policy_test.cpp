// Runs the policy on simulated jobs, and checks the bounds of journal/slow-nodes.md.
#include "job/scheduler/slow_node_policy.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <set>

#include "job/worker/steal_meter.h"

namespace dfamin {
namespace {

constexpr NodeId kNodeCount = 200;
constexpr double kStepSeconds = 0.1;
constexpr double kPollSeconds = 2;
constexpr double kSlowSpeed = 1.0 / 3;

struct SimulatedJob {
  double work_seconds = 50;     ///< Without a slow node.
  double commit_seconds = 1;    ///< Of work.
  double recovery_seconds = 4;  ///< Beyond the uncommitted work.
  /// The estimate of the time left over its true value. Negative if there is none.
  double estimate_factor = -1;
};

struct Outcome {
  double seconds = 0;
  std::vector<double> exclusion_times;
};

/// Returns the slow nodes at a time. Its second argument has the excluded ones.
using History = std::function<std::set<NodeId>(double, const std::set<NodeId>&)>;

/// A job advances at the speed of its slowest node.
Outcome simulate_job(const SimulatedJob& job, const History& list_slow_nodes) {
  Outcome outcome;
  std::set<NodeId> excluded_nodes;
  SlowNodePolicy policy(kPollSeconds, {});
  EpochSample sample{kStepSeconds};
  for (double work = 0, committed_work = 0; work < job.work_seconds; outcome.seconds += kStepSeconds) {
    sample.waiting_fraction = 0;
    for (auto& [node_id, slowness] : sample.nodes) slowness = Slowness::kNone;
    for (const NodeId node_id : list_slow_nodes(outcome.seconds, excluded_nodes)) {
      if (excluded_nodes.contains(node_id)) continue;
      sample.nodes[node_id] = Slowness::kCertain;
      sample.waiting_fraction = 1 - kSlowSpeed;
    }
    work += kStepSeconds * (1 - sample.waiting_fraction);
    if (work >= committed_work + job.commit_seconds) {
      committed_work = work;
      ++sample.commit_count;
    }
    sample.age.seconds_left =
        job.estimate_factor * std::max(1e-9, job.work_seconds - work) / (1 - sample.waiting_fraction);
    const std::vector<NodeId> node_ids = policy.select_slow_nodes(sample);
    if (node_ids.empty()) continue;
    excluded_nodes.insert(node_ids.begin(), node_ids.end());
    outcome.exclusion_times.push_back(outcome.seconds);
    outcome.seconds += job.recovery_seconds;
    work = committed_work;
    std::vector<double> ages = outcome.exclusion_times;
    for (double& age : ages) age = outcome.seconds - age;
    policy = {kPollSeconds, ages};
    sample = {kStepSeconds};
  }
  return outcome;
}

TEST(SlowNodePolicyTest, NodeThatSlowsDownAtAnyTimeCostsAtMostTenSeconds) {
  const SimulatedJob job;
  for (int start_time = 0; start_time < job.work_seconds; ++start_time) {
    const Outcome outcome = simulate_job(job, [&](double time, const std::set<NodeId>&) {
      return time < start_time ? std::set<NodeId>{} : std::set<NodeId>{7};
    });
    EXPECT_LE(outcome.seconds, job.work_seconds + 10) << start_time;
  }
}

TEST(SlowNodePolicyTest, NoExclusionCostsMoreThanTheRemainingWorkCanGain) {
  const SimulatedJob job{.commit_seconds = 3, .recovery_seconds = 5, .estimate_factor = 1};
  std::size_t exclusion_count = 0;
  for (double start_time = 5; start_time < job.work_seconds; start_time += 0.5) {
    const Outcome outcome = simulate_job(job, [&](double time, const std::set<NodeId>&) {
      return time < start_time ? std::set<NodeId>{} : std::set<NodeId>{7};
    });
    const double seconds_with_node = start_time + (job.work_seconds - start_time) / kSlowSpeed;
    EXPECT_LE(outcome.seconds, seconds_with_node + 3 * kStepSeconds) << start_time;
    exclusion_count += outcome.exclusion_times.size();
  }
  EXPECT_GT(exclusion_count, 70);
}

TEST(SlowNodePolicyTest, WrongEstimateOfTheTimeLeftOnlyPostponesAnExclusion) {
  const Outcome outcome =
      simulate_job({.work_seconds = 1000, .estimate_factor = 0},
                   [](double /*time*/, const std::set<NodeId>&) { return std::set<NodeId>{7}; });
  EXPECT_THAT(outcome.exclusion_times, testing::ElementsAre(testing::Lt(25)));
}

TEST(SlowNodePolicyTest, RecoveryIncludesTheWaitsThatNoSlowNodeCauses) {
  SlowNodePolicy policy(kPollSeconds, {});
  policy.select_slow_nodes({.seconds = 5, .waiting_fraction = 0.85, .commit_count = 1});
  EXPECT_DOUBLE_EQ(policy.estimate_recovery_seconds(), 2 + 5);
}

TEST(SlowNodePolicyTest, NodesOfOneMachineNeedOneRecovery) {
  const Outcome outcome = simulate_job({}, [](double time, const std::set<NodeId>&) {
    return time < kPollSeconds ? std::set<NodeId>{4, 5} : std::set<NodeId>{4, 5, 6, 7};
  });
  EXPECT_EQ(outcome.exclusion_times.size(), 1);
}

TEST(SlowNodePolicyTest, BurstsOfSlownessExcludeNoNode) {
  const Outcome outcome = simulate_job({.work_seconds = 1000}, [](double time, const std::set<NodeId>&) {
    return std::fmod(time, 7) < 3 ? std::set<NodeId>{7} : std::set<NodeId>{};
  });
  EXPECT_THAT(outcome.exclusion_times, testing::IsEmpty());
}

TEST(SlowNodePolicyTest, CostlyRecoveryWaitsForALongerDelay) {
  const SimulatedJob job{.work_seconds = 400, .commit_seconds = 60, .recovery_seconds = 60};
  const auto simulate_slowness = [&](double seconds) {
    return simulate_job(job, [=](double time, const std::set<NodeId>&) {
      return time > 100 && time < 100 + seconds ? std::set<NodeId>{7} : std::set<NodeId>{};
    });
  };
  EXPECT_EQ(simulate_slowness(45).exclusion_times.size(), 0);
  EXPECT_EQ(simulate_slowness(1000).exclusion_times.size(), 1);
}

/// Returns the seconds until the policy excludes node 0 and its `slow_count` - 1 neighbors, which wait for
/// `slow_fraction` of their time. The other fractions are those of a job on 400 busy virtual machines.
std::optional<double> find_exclusion_time(NodeId slow_count, std::optional<double> slow_fraction) {
  EpochSample sample{.seconds = kStepSeconds, .waiting_fraction = 0.85};
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    const bool is_slow = node_id < slow_count;
    sample.nodes[node_id] = is_slow ? Slowness::kCertain : Slowness::kNone;
    if (!is_slow) sample.node_waiting_fractions[node_id] = node_id == slow_count ? 0.45 : 0.85;
    if (is_slow && slow_fraction) sample.node_waiting_fractions[node_id] = *slow_fraction;
  }
  SlowNodePolicy policy(kPollSeconds, {});
  for (int step = 0; step < 400; ++step) {
    sample.commit_count = step / 40;
    if (policy.select_slow_nodes(sample).size() == slow_count) return step * kStepSeconds;
  }
  return std::nullopt;
}

TEST(SlowNodePolicyTest, NodeIsKeptLongerIfAnotherWouldDelayTheJobAlmostAsMuch) {
  EXPECT_THAT(find_exclusion_time(1, 0.42), testing::Optional(testing::Gt(24)));
  EXPECT_THAT(find_exclusion_time(1, 0.85), testing::Optional(testing::Lt(29)));
  EXPECT_THAT(find_exclusion_time(1, 0.05), testing::Optional(testing::Lt(9)));
  EXPECT_THAT(find_exclusion_time(12, 0.05), testing::Optional(testing::Lt(9)));
}

TEST(SlowNodePolicyTest, NodeWithASlowLinkIsChargedAllWaits) {
  EXPECT_THAT(find_exclusion_time(1, std::nullopt), testing::Optional(testing::Lt(6)));
}

/// As when nodes share cores: each exclusion makes another node the slow one, and so gains nothing.
TEST(SlowNodePolicyTest, FutileExclusionsBecomeRare) {
  for (const double work_seconds : {20.0, 200.0, 2000.0}) {
    const SimulatedJob job{.work_seconds = work_seconds};
    const Outcome outcome = simulate_job(job, [](double /*time*/, const std::set<NodeId>& excluded_nodes) {
      return std::set{static_cast<NodeId>(excluded_nodes.size() % kNodeCount)};
    });
    const double loss = outcome.seconds - work_seconds / kSlowSpeed;
    EXPECT_LE(loss, 4 * (job.recovery_seconds + job.commit_seconds) + outcome.seconds / 8) << work_seconds;
  }
}

TEST(SlowNodePolicyTest, RandomHistoriesHaveFewExclusionsInAnyInterval) {
  // No estimate of a recovery is below 2 s, so an exclusion is recent for 64 times that.
  constexpr double kIntervalSeconds = 128;
  std::size_t total_count = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    const double mean_duration = 2 << (seed % 6);
    std::set<NodeId> slow_nodes;
    const Outcome outcome =
        simulate_job({.work_seconds = 300, .commit_seconds = 0.2 + seed % 5},
                     [&](double /*time*/, const std::set<NodeId>& excluded_nodes) {
                       if (std::bernoulli_distribution(kStepSeconds / mean_duration)(random) ||
                           std::ranges::includes(excluded_nodes, slow_nodes))
                         slow_nodes = {static_cast<NodeId>(random() % kNodeCount)};
                       return slow_nodes;
                     });
    const std::vector<double>& times = outcome.exclusion_times;
    for (std::size_t index = 8; index < times.size(); ++index)
      EXPECT_GT(times[index] - times[index - 8], kIntervalSeconds) << seed;
    total_count += times.size();
  }
  EXPECT_GT(total_count, 200);
}

/// The nodes after those of `highest_shares` have `usual_share`.
std::vector<NodeId> find_outliers(NodeId node_count, const std::vector<double>& highest_shares,
                                  std::optional<double> usual_share) {
  std::map<NodeId, WorkerReport> probes;
  for (NodeId node_id = 0; node_id < node_count; ++node_id)
    probes[node_id].steal_share = node_id < highest_shares.size() ? highest_shares[node_id] : usual_share;
  return find_steal_outliers(probes);
}

TEST(StealOutlierTest, AreFewAndClearlyAboveTheMedian) {
  // Those of an upload on 100 virtual machines.
  const std::vector shares{0.49, 0.31, 0.26, 0.23, 0.22, 0.21, 0.19};
  EXPECT_THAT(find_outliers(100, shares, 0.08), testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(find_outliers(40, shares, 0.08), testing::ElementsAre(0, 1));
  EXPECT_THAT(find_outliers(19, shares, 0.08), testing::IsEmpty());
  EXPECT_THAT(find_outliers(100, shares, 0.45), testing::IsEmpty());
  EXPECT_THAT(find_outliers(100, shares, std::nullopt), testing::IsEmpty());
}

TEST(StealMeterTest, KeepsTheShareOfAnUploadForAWhile) {
  using namespace std::chrono_literals;
  StealMeter meter;
  MachineDelays delays{.steal_time = 1h, .busy_time = 1h};
  meter.record_sample(delays, 1000);
  EXPECT_EQ(meter.get_steal_share(), std::nullopt);
  delays.steal_time += 1s;
  delays.busy_time += 3s;
  meter.record_sample(delays, 1004);
  meter.record_sample(delays, 1014);
  EXPECT_THAT(meter.get_steal_share(), testing::Optional(testing::DoubleEq(0.25)));
  meter.record_sample(delays, 1100);
  EXPECT_EQ(meter.get_steal_share(), std::nullopt);
}

}  // namespace
}  // namespace dfamin
