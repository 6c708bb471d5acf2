#include "job/scheduler/fault_detector.h"

#include <gmock/gmock.h>

#include "tests/job/test_view.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::Optional;

constexpr NodeId kNodeCount = 8;
constexpr NodeId kTarget = 5;
constexpr double kStepSeconds = 0.25;
constexpr std::uint64_t kBytesPerStep = 10'000'000;

/// Rank 0 commits in each step, and a node waits for the others during half of it.
void compute_normally(WorkerReport& report) {
  ++report.operation_count;
  ++report.commit_count;
  report.counters.waiting_seconds += kStepSeconds / 2;
  report.counters.cpu_seconds += kStepSeconds;
  report.counters.traffic_bytes += kBytesPerStep;
  report.counters.collective_bytes_received += kBytesPerStep;
}

void wait_for_node(WorkerReport& report, NodeId node_id) {
  report.awaited_nodes = {node_id};
  report.wait_seconds += kStepSeconds;
  report.counters.waiting_seconds += kStepSeconds;
}

void wait_for_target(WorkerReport& report) { wait_for_node(report, kTarget); }

auto is_target_fault(FaultKind kind) {
  return Optional(testing::AllOf(Field(&Fault::kind, kind), Field(&Fault::suspects, ElementsAre(kTarget))));
}

Job make_running_job(const ClusterView& view, const std::vector<Recovery>& recoveries = {}) {
  Job job;
  job.record.plan =
      plan_on_healthy_nodes({.requested_worker_count = static_cast<std::uint32_t>(view.nodes.size())}, view);
  job.record.recoveries = recoveries;
  return job;
}

class FaultDetectorTest : public testing::Test {
 protected:
  /// Advances the report of one node by one step. A node with an empty behavior does not answer.
  using Behavior = std::function<void(WorkerReport&)>;

  void SetUp() override { ASSERT_FALSE(simulate_epoch(60, compute_normally, compute_normally)); }

  /// Returns the first fault within `seconds`.
  std::optional<Fault> simulate_epoch(int seconds, const Behavior& target, const Behavior& others) {
    for (int step = 0; step < seconds / kStepSeconds; ++step) {
      for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
        detector_.record_poll(node_id);
        const Behavior& behavior = node_id == kTarget ? target : others;
        if (!behavior) continue;
        WorkerReport& report = reports_.at(node_id);
        report.has_joined = true;
        report.counters.clock_seconds += kStepSeconds;
        behavior(report);
        detector_.record_report(node_id, report);
      }
      if (auto fault = detector_.detect_fault(kStepSeconds, view_)) return fault;
    }
    return std::nullopt;
  }

  void revoke_all_leases() {
    for (auto& [node_id, node] : view_.nodes) node.alive = false;
  }
  void delay_target_by_one_operation() { --reports_.at(kTarget).operation_count; }
  std::optional<Fault> pause_coordinator(double seconds) { return detector_.detect_fault(seconds, view_); }

  void begin_epoch(const std::vector<Recovery>& recoveries, double unix_time) {
    detector_ = {make_running_job(view_, recoveries), unix_time, kStepSeconds};
  }

  std::vector<NodeId> get_slow_nodes() const { return detector_.get_usage().slow_nodes; }

 private:
  ClusterView view_ = make_view(kNodeCount);
  std::array<WorkerReport, kNodeCount> reports_;
  FaultDetector detector_{make_running_job(view_), 0, kStepSeconds};
};

/// Returns the first fault within 5 s of 400 nodes whose staggered polls `is_silent` ones never answer.
std::optional<Fault> simulate_silence(const std::function<bool(NodeId)>& is_silent) {
  constexpr NodeId kStepsPerPoll = 8;
  const ClusterView view = make_view(400);
  FaultDetector detector(make_running_job(view), 0, kStepsPerPoll * kStepSeconds);
  for (NodeId step = 0; step < 20; ++step) {
    for (NodeId node_id = step % kStepsPerPoll; node_id < 400; node_id += kStepsPerPoll) {
      detector.record_poll(node_id);
      if (!is_silent(node_id)) detector.record_report(node_id, {});
    }
    if (auto fault = detector.detect_fault(kStepSeconds, view)) return fault;
  }
  return std::nullopt;
}

TEST(PartitionTest, LargeSilentMinorityIsOneFaultBeforeItsLeasesExpire) {
  const Fault fault = simulate_silence([](NodeId node_id) { return node_id % 10 < 3; }).value_or(Fault{});
  EXPECT_EQ(fault.kind, FaultKind::kPartitioned);
  EXPECT_EQ(fault.suspects.size(), 120);
  EXPECT_FALSE(simulate_silence([](NodeId node_id) { return node_id < 19; }));
  EXPECT_FALSE(simulate_silence([](NodeId node_id) { return node_id < 200; }));
}

TEST_F(FaultDetectorTest, WorkerAtAPausePointIsNoFault) {
  delay_target_by_one_operation();
  EXPECT_FALSE(simulate_epoch(
      300, [](WorkerReport& report) { report.is_paused = true; }, wait_for_target));
  EXPECT_THAT(get_slow_nodes(), ElementsAre());
}

TEST_F(FaultDetectorTest, DrainingWorkerLeavesAfterTheNextCommit) {
  const auto drain_node = [](WorkerReport& report) {
    compute_normally(report);
    report.is_draining = true;
  };
  const auto commit_checkpoints = [](WorkerReport& report) {
    compute_normally(report);
    ++report.age.commit_count;
  };
  const auto is_drain = Optional(Field(&Fault::kind, FaultKind::kDraining));
  EXPECT_FALSE(simulate_epoch(5, drain_node, compute_normally));
  const auto drain_and_commit = [&](WorkerReport& report) {
    commit_checkpoints(report);
    report.is_draining = true;
  };
  EXPECT_THAT(simulate_epoch(1, drain_and_commit, commit_checkpoints), is_drain);
  begin_epoch({}, 0);
  EXPECT_FALSE(simulate_epoch(9, drain_node, compute_normally));
  EXPECT_THAT(simulate_epoch(2, drain_node, compute_normally), is_drain);
}

TEST_F(FaultDetectorTest, WorkerWhoseRanksAreBlockedIsExcluded) {
  // Its repair keeps the process and the network busy.
  const auto repair_fragments = [](WorkerReport& report) {
    report.counters.cpu_seconds += kStepSeconds;
    report.counters.traffic_bytes += kBytesPerStep;
  };
  const auto read_slow_disk = [&](WorkerReport& report) {
    repair_fragments(report);
    report.counters.rank_cpu_seconds += kStepSeconds / 500;
  };
  delay_target_by_one_operation();
  EXPECT_FALSE(simulate_epoch(600, read_slow_disk, wait_for_target));
  EXPECT_THAT(simulate_epoch(61, repair_fragments, wait_for_target),
              is_target_fault(FaultKind::kTransientError));
}

TEST_F(FaultDetectorTest, WorkerThatDoesNotStartIsExcluded) {
  const auto stay_outside = [](WorkerReport& report) { report.has_joined = false; };
  delay_target_by_one_operation();
  EXPECT_THAT(simulate_epoch(31, stay_outside, wait_for_target), is_target_fault(FaultKind::kTransientError));
}

void wait_for_disk(WorkerReport& report) {
  report.has_joined = false;
  report.has_stalled_disk = true;
}

TEST_F(FaultDetectorTest, StalledDiskExcludesOnlyAWorkerThatItBlocks) {
  const auto compute_without_disk = [](WorkerReport& report) {
    compute_normally(report);
    report.has_stalled_disk = true;
  };
  EXPECT_FALSE(simulate_epoch(30, compute_without_disk, compute_normally));
  delay_target_by_one_operation();
  EXPECT_THAT(simulate_epoch(13, wait_for_disk, wait_for_target), is_target_fault(FaultKind::kStalledDisk));
}

TEST_F(FaultDetectorTest, StallOfAllDisksExcludesNoWorker) {
  EXPECT_FALSE(simulate_epoch(25, wait_for_disk, wait_for_disk));
}

TEST_F(FaultDetectorTest, NoWorkerIsExcludedIfAllAreStuck) {
  const auto do_nothing = [](WorkerReport& /*report*/) {};
  EXPECT_THAT(simulate_epoch(61, do_nothing, do_nothing), Optional(Field(&Fault::suspects, ElementsAre())));
}

TEST_F(FaultDetectorTest, PausesOfTheCoordinatorCountAsFlapping) {
  const auto pause_repeatedly = [](WorkerReport& report) {
    compute_normally(report);
    if (report.operation_count % 4 != 0) return;
    report.counters.clock_seconds += 2;
    report.counters.paused_seconds += 2;
  };
  EXPECT_THAT(simulate_epoch(10, pause_repeatedly, compute_normally), is_target_fault(FaultKind::kSlow));
}

TEST_F(FaultDetectorTest, LostLeaseCountsOnlyWithSilence) {
  revoke_all_leases();
  EXPECT_FALSE(simulate_epoch(600, compute_normally, compute_normally));
  EXPECT_THAT(simulate_epoch(1, nullptr, compute_normally), is_target_fault(FaultKind::kLost));
}

TEST_F(FaultDetectorTest, PauseOfTheCoordinatorIsNotSilenceOfOthers) {
  EXPECT_FALSE(simulate_epoch(1, nullptr, compute_normally));
  EXPECT_FALSE(pause_coordinator(600));
  EXPECT_THAT(simulate_epoch(10, nullptr, compute_normally), is_target_fault(FaultKind::kUnreachable));
}

TEST_F(FaultDetectorTest, ToleratesRareOutagesButNotFrequentOnes) {
  const auto simulate_outages = [&](int seconds_between) {
    std::optional<Fault> fault;
    for (int outage = 0; outage < 10 && !fault; ++outage) {
      EXPECT_FALSE(simulate_epoch(3, nullptr, compute_normally));
      fault = simulate_epoch(seconds_between, compute_normally, compute_normally);
    }
    return fault;
  };
  EXPECT_FALSE(simulate_outages(60));
  EXPECT_THAT(simulate_outages(3), is_target_fault(FaultKind::kSlow));
}

TEST_F(FaultDetectorTest, KeepsANodeThatHasAllTheWork) {
  delay_target_by_one_operation();
  const auto compute_alone = [](WorkerReport& report) {
    report.counters.cpu_seconds += kStepSeconds;
    report.counters.rank_cpu_seconds += kStepSeconds;
    report.round_trip_seconds = 0.1;
  };
  const auto read_alone = [](WorkerReport& report) {
    report.counters.traffic_bytes += kBytesPerStep;
    report.counters.storage_bytes += kBytesPerStep;
  };
  EXPECT_FALSE(simulate_epoch(600, compute_alone, wait_for_target));
  EXPECT_FALSE(simulate_epoch(600, read_alone, wait_for_target));
  EXPECT_THAT(get_slow_nodes(), ElementsAre(kTarget));
  const auto compute_without_delay = [](WorkerReport& report) {
    report = {.has_joined = true,
              .commit_count = report.commit_count,
              .counters = report.counters,
              .operation_count = report.operation_count};
    compute_normally(report);
  };
  EXPECT_FALSE(simulate_epoch(20, compute_without_delay, compute_without_delay));
  EXPECT_THAT(get_slow_nodes(), ElementsAre());
}

TEST_F(FaultDetectorTest, ExcludesANodeWithATenthOfTheProcessorAndBandwidth) {
  delay_target_by_one_operation();
  const auto compute_slowly = [](WorkerReport& report) {
    report.counters.cpu_seconds += kStepSeconds / 10;
    report.counters.traffic_bytes += kBytesPerStep / 10;
  };
  EXPECT_THAT(simulate_epoch(15, compute_slowly, wait_for_target), is_target_fault(FaultKind::kSlow));
}

TEST_F(FaultDetectorTest, ExcludesANodeWithAThirdOfTheProcessor) {
  const auto compute_with_share = [](double share, double active_fraction, double transfer_load = 0) {
    return [=](WorkerReport& report) {
      compute_normally(report);
      report.counters.cpu_seconds += (share * active_fraction + transfer_load - 1) * kStepSeconds;
      report.counters.rank_cpu_seconds += share * active_fraction * kStepSeconds;
      report.counters.rank_runnable_seconds += (1 - share) * active_fraction * kStepSeconds;
    };
  };
  EXPECT_FALSE(simulate_epoch(600, compute_with_share(0.1, 1), compute_with_share(0.4, 0.25)));
  EXPECT_FALSE(simulate_epoch(600, compute_with_share(0.33, 1), compute_with_share(1, 0.01)));
  EXPECT_FALSE(
      simulate_epoch(600, compute_with_share(0.25, 1, /*transfer_load=*/0.75), compute_with_share(1, 0.25)));
  EXPECT_FALSE(simulate_epoch(600, compute_with_share(0.5, 1), compute_with_share(1, 0.5)));
  EXPECT_THAT(simulate_epoch(6, compute_with_share(0.33, 1), compute_with_share(1, 0.33)),
              is_target_fault(FaultKind::kSlow));
  EXPECT_THAT(get_slow_nodes(), ElementsAre(kTarget));
}

TEST_F(FaultDetectorTest, ExcludesANodeWithAThirdOfTheProcessorInLongSteps) {
  const auto compute_on_shared_core = [](WorkerReport& report) {
    ++report.operation_count;
    report.counters.cpu_seconds += kStepSeconds / 3;
    report.counters.rank_cpu_seconds += kStepSeconds / 3;
    report.counters.rank_runnable_seconds += kStepSeconds * 2 / 3;
  };
  const auto compute_on_own_core = [](WorkerReport& report) {
    compute_normally(report);
    report.counters.rank_cpu_seconds += kStepSeconds;
  };
  const auto wait_without_work = [](WorkerReport& report) {
    ++report.operation_count;
    report.counters.waiting_seconds += kStepSeconds;
  };
  EXPECT_FALSE(simulate_epoch(2, compute_on_shared_core, compute_on_own_core));
  EXPECT_THAT(simulate_epoch(4, compute_on_shared_core, wait_without_work),
              is_target_fault(FaultKind::kSlow));
}

void compute_with_pauses(WorkerReport& report) {
  compute_normally(report);
  report.counters.paused_seconds += 0.8 * kStepSeconds;
}

TEST_F(FaultDetectorTest, ExcludesAThrottledNodeUnlessAllAreThrottled) {
  EXPECT_FALSE(simulate_epoch(600, compute_with_pauses, compute_with_pauses));
  EXPECT_THAT(simulate_epoch(15, compute_with_pauses, compute_normally), is_target_fault(FaultKind::kSlow));
}

TEST_F(FaultDetectorTest, ExcludesANodeWhoseHostWithholdsItsProcessors) {
  const auto compute_on_a_third_of_a_host = [](WorkerReport& report) {
    compute_normally(report);
    report.counters.steal_seconds += kStepSeconds * 2 / 3;
  };
  EXPECT_FALSE(simulate_epoch(600, compute_on_a_third_of_a_host, compute_on_a_third_of_a_host));
  EXPECT_FALSE(simulate_epoch(6, compute_on_a_third_of_a_host, compute_normally));
  EXPECT_THAT(simulate_epoch(3, compute_on_a_third_of_a_host, compute_normally),
              is_target_fault(FaultKind::kSlow));
}

TEST_F(FaultDetectorTest, KeepsASlowNodeForWhichNoOtherWaits) {
  const auto compute_without_waiting = [](WorkerReport& report) {
    compute_normally(report);
    report.counters.waiting_seconds = 0;
  };
  EXPECT_FALSE(simulate_epoch(600, compute_with_pauses, compute_without_waiting));
}

TEST(FaultDetector, ExcludesOneOfTwoNodesIfOnlyTheOtherWaits) {
  const ClusterView view = make_view(2);
  FaultDetector detector(make_running_job(view), 0, kStepSeconds);
  std::array<WorkerReport, 2> reports;
  std::optional<Fault> fault;
  for (int step = 0; step < 5 / kStepSeconds && !fault; ++step) {
    compute_normally(reports[0]);
    compute_with_pauses(reports[1]);
    reports[1].counters.waiting_seconds = 0;
    for (NodeId node_id = 0; node_id < reports.size(); ++node_id) {
      WorkerReport& report = reports.at(node_id);
      report.has_joined = true;
      report.counters.clock_seconds += kStepSeconds;
      detector.record_report(node_id, report);
    }
    fault = detector.detect_fault(kStepSeconds, view);
  }
  EXPECT_THAT(fault, Optional(Field(&Fault::suspects, ElementsAre(1))));
}

TEST_F(FaultDetectorTest, OnlyRecentExclusionsOfSlowNodesDelayTheNext) {
  const auto find_slow_node = [&](int seconds) {
    return simulate_epoch(seconds, compute_with_pauses, compute_normally);
  };
  const std::vector<Recovery> exclusions(3,
                                         {.cause = find_slow_node(5).value_or(Fault{}).cause, .time = 100});
  begin_epoch(exclusions, 110);
  EXPECT_FALSE(find_slow_node(15));
  EXPECT_TRUE(find_slow_node(10));
  begin_epoch(exclusions, 1000);
  EXPECT_TRUE(find_slow_node(5));
  begin_epoch(std::vector<Recovery>(3, {.cause = "node 1 stopped or restarted", .time = 100}), 110);
  EXPECT_TRUE(find_slow_node(5));
}

TEST_F(FaultDetectorTest, ExcludesADelayedNodeUnlessAllAreDelayed) {
  const auto compute_with_round_trip = [](double seconds) {
    return [seconds](WorkerReport& report) {
      compute_normally(report);
      report.round_trip_seconds = seconds;
    };
  };
  EXPECT_FALSE(simulate_epoch(600, compute_with_round_trip(0.1), compute_with_round_trip(0.05)));
  EXPECT_THAT(simulate_epoch(15, compute_with_round_trip(0.1), compute_with_round_trip(0.002)),
              is_target_fault(FaultKind::kSlow));
}

TEST_F(FaultDetectorTest, ToleratesQueuesOnANetworkThatIsMeasuredAsSlow) {
  const auto send_long_message = [](WorkerReport& report) {
    report.operation_count = 1'000'000;
    wait_for_node(report, 0);
    ++report.counters.collective_bytes_received;
    report.counters.traffic_bytes += kBytesPerStep / 20;
    report.counters.cpu_seconds += kStepSeconds;
  };
  const auto wait_on_slow_network = [](WorkerReport& report) {
    wait_for_target(report);
    report.bytes_per_second = 2e6;
  };
  const auto wait_on_fast_network = [](WorkerReport& report) {
    wait_for_target(report);
    report.bytes_per_second = 1e9;
  };
  EXPECT_FALSE(simulate_epoch(30, send_long_message, wait_on_slow_network));
  EXPECT_THAT(simulate_epoch(15, send_long_message, wait_on_fast_network),
              is_target_fault(FaultKind::kCutOff));
}

TEST_F(FaultDetectorTest, ExcludesTheNodeWhoseMessagesAreLost) {
  const auto wait_for_next_operation = [](WorkerReport& report) {
    report.operation_count = 1'000'000;
    wait_for_node(report, 0);
  };
  const auto receive_long_message = [](WorkerReport& report) {
    wait_for_target(report);
    ++report.counters.collective_bytes_received;
  };
  const auto send_long_message = [&](WorkerReport& report) {
    wait_for_next_operation(report);
    report.counters.traffic_bytes += kBytesPerStep;
  };
  EXPECT_FALSE(simulate_epoch(600, send_long_message, receive_long_message));
  EXPECT_THAT(simulate_epoch(15, wait_for_next_operation, wait_for_target),
              is_target_fault(FaultKind::kCutOff));
}

}  // namespace
}  // namespace dfamin
