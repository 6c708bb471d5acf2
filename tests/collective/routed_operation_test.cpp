// Simulates whole clusters without sockets, with messages delivered in random order and some of them twice.
#include "collective/routed_operation.h"

#include <deque>
#include <random>

#include "collective/cost_model.h"
#include "tests/collective/workload.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxPayloadSize = 60;
constexpr std::uint16_t kStepCostKib = 96;
constexpr std::size_t kDirectThreshold = 50;

class Simulation {
 public:
  /// `degree` is the radix or the fan-out.
  Simulation(Pattern pattern, std::uint32_t node_count, std::uint32_t degree)
      : pattern_(pattern), node_count_(node_count), random_(node_count * 100 + degree) {
    for (MemberIndex node = 0; node < node_count; ++node) {
      plans_.push_back(pattern == Pattern::kBruck ? plan_bruck_route(node, node_count, degree)
                                                  : plan_tree_route(pattern, node, node_count, degree));
      OperationInput input{.payloads = std::vector<Payload>(node_count),
                           .announcement = make_announcement(node),
                           .step_cost_kib = node == 0 ? kStepCostKib : std::uint16_t{0}};
      for (MemberIndex peer = 0; peer < node_count; ++peer) {
        if (Bytes payload = make_payload(node, peer); !payload.empty())
          input.payloads[peer].push_back(std::move(payload));
      }
      operations_.emplace_back(plans_.back(), 0, 0, std::move(input), kDirectThreshold);
      collect_messages(node);
    }
  }

  /// Checks each node's result as soon as the node considers itself complete.
  void run_and_check() {
    while (!in_flight_.empty()) {
      std::swap(in_flight_[random_() % in_flight_.size()], in_flight_.back());
      const Envelope envelope = in_flight_.back();
      if (random_() % 8 != 0) in_flight_.pop_back();
      if (operations_[envelope.destination].has_received_all()) continue;
      operations_[envelope.destination].receive_message(envelope.source, envelope.message);
      collect_messages(envelope.destination);
    }
    ASSERT_EQ(routed_sizes_.size(), node_count_);
    if (pattern_ == Pattern::kBruck) {
      EXPECT_EQ(std::count(routed_sizes_.begin(), routed_sizes_.end(), routed_sizes_[0]), node_count_);
    }
  }

 private:
  struct Envelope {
    MemberIndex source;
    MemberIndex destination;
    Bytes message;
  };

  bool is_connected(MemberIndex source, MemberIndex destination) const {
    return (pattern_ != Pattern::kTreeUp || destination == 0) &&
           (pattern_ != Pattern::kTreeDown || source == 0);
  }

  Bytes make_payload(MemberIndex source, MemberIndex destination) const {
    const bool is_sampled = mix_bits(source * node_count_ + destination) % node_count_ < 40;
    if (!is_sampled || source == destination || !is_connected(source, destination)) return {};
    return make_message(1, source, destination, kMaxPayloadSize);
  }

  static Bytes make_announcement(MemberIndex source) {
    return Bytes(source % 3, static_cast<std::byte>(source));
  }

  void collect_messages(MemberIndex node) {
    for (const OutgoingMessage& message : operations_[node].take_ready_messages()) {
      in_flight_.push_back({node, message.peer});
      for (const Bytes& part : message.buffers) in_flight_.back().message.append(part);
    }
    if (operations_[node].has_received_all()) check_result(node, operations_[node].take_result());
  }

  void check_result(MemberIndex node, const OperationResult& result) {
    routed_sizes_.push_back(result.max_routed_size);
    ASSERT_TRUE(!is_connected(0, node) || result.step_cost_kib == kStepCostKib);
    for (MemberIndex peer = 0; peer < node_count_; ++peer) {
      if (!is_connected(peer, node)) continue;
      ASSERT_TRUE(std::ranges::equal(result.payloads[peer], make_payload(peer, node)))
          << peer << " to " << node;
      ASSERT_TRUE(std::ranges::equal(result.announcements[peer], make_announcement(peer)))
          << peer << " to " << node;
    }
  }

  Pattern pattern_;
  std::uint32_t node_count_;
  std::mt19937 random_;
  std::deque<RoutePlan> plans_;
  std::deque<RoutedOperation> operations_;
  std::vector<Envelope> in_flight_;
  std::vector<std::uint32_t> routed_sizes_;
};

class RoutedOperationTest : public testing::TestWithParam<Pattern> {};

TEST_P(RoutedOperationTest, DeliversOnAllSmallClusters) {
  for (std::uint32_t node_count = 1; node_count <= 33; ++node_count) {
    for (const std::uint32_t degree : {2, 3, 5, 40}) {
      SCOPED_TRACE(testing::Message() << "node_count " << node_count << ", degree " << degree);
      Simulation(GetParam(), node_count, degree).run_and_check();
    }
  }
}

TEST_P(RoutedOperationTest, DeliversOnThousandNodes) {
  constexpr std::uint32_t kNodeCount = 1000;
  const std::uint32_t degree = GetParam() == Pattern::kBruck ? choose_radix(kNodeCount, 0, kStepCostKib)
                                                             : choose_fan_out(kNodeCount, kStepCostKib);
  Simulation(GetParam(), kNodeCount, degree).run_and_check();
}

INSTANTIATE_TEST_SUITE_P(, RoutedOperationTest,
                         testing::Values(Pattern::kBruck, Pattern::kTreeUpDown, Pattern::kTreeUp,
                                         Pattern::kTreeDown));

TEST(CostModelTest, UsesOneStepOnSmallClustersOnly) {
  EXPECT_EQ(choose_radix(8, 0, kStepCostKib), 8);
  EXPECT_LE(choose_radix(400, 0, kStepCostKib), 8);
  EXPECT_GT(choose_radix(400, 2 << 20, kStepCostKib), choose_radix(400, 0, kStepCostKib));
}

TEST(CostModelTest, TakesFewerStepsOnASlowerOrWiderNetwork) {
  const std::uint16_t loopback = estimate_step_cost({.round_trip_seconds = 30e-6, .bytes_per_second = 1e9});
  const std::uint16_t wide_area = estimate_step_cost({.round_trip_seconds = 0.08, .bytes_per_second = 40e6});
  EXPECT_LT(choose_radix(64, 0, loopback), 64);
  EXPECT_EQ(choose_radix(64, 0, wide_area), 64);
  EXPECT_EQ(choose_fan_out(64, loopback), 8);
  EXPECT_EQ(choose_fan_out(64, wide_area), 63);
  EXPECT_EQ(estimate_step_cost({.round_trip_seconds = 60, .bytes_per_second = 1e11}), 65535);
}

TEST(NetworkMeterTest, IgnoresOutliersAndSmallBursts) {
  using namespace std::chrono_literals;
  NetworkMeter meter;
  for (const auto time : {900ms, 5ms, 5ms, 1ms, 5ms, 5ms, 200ms, 5ms, 5ms}) meter.record_round_trip(time);
  meter.record_burst(100'000, 1us);
  meter.record_burst(8'000'000, 2s);
  meter.record_burst(8'000'000, 4s);
  EXPECT_DOUBLE_EQ(meter.get_estimate().round_trip_seconds, 0.005);
  EXPECT_DOUBLE_EQ(meter.get_estimate().bytes_per_second, 4e6);
}

TEST(CostModelTest, BalancesTree) {
  EXPECT_EQ(choose_fan_out(16, kStepCostKib), 15);
  EXPECT_EQ(choose_fan_out(64, kStepCostKib), 8);
  EXPECT_EQ(choose_fan_out(400, kStepCostKib), 20);
  EXPECT_EQ(choose_fan_out(1000, kStepCostKib), 10);
}

}  // namespace
}  // namespace dfamin
