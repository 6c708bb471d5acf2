// Segments survive the promised losses in every size and layout of zones. No code of the placement enumerates
// those losses.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/hash.h"
#include "tests/storage/simulated_fleet.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
using ZoneFunction = std::function<unsigned(NodeId)>;

/// Enough for a retirement, for the moves of slots, and for their repair.
constexpr auto kSettlingTime = 40s;

enum class ZoneOrder : std::uint8_t { kAdjacent, kAlternating, kRandom };

ZoneFunction make_zones(ZoneOrder order, unsigned node_count, unsigned zone_count) {
  return [=](NodeId node) -> unsigned {
    if (order == ZoneOrder::kAdjacent) return node * zone_count / node_count;
    return (order == ZoneOrder::kAlternating ? node : mix_bits(node)) % zone_count;
  };
}

/// The losses that docs/reference/guarantees.md promises to the current members of a fleet.
class PromisedLosses {
 public:
  explicit PromisedLosses(const SimulatedFleet& fleet) {
    for (const NodeId node : fleet.list_members()) {
      positions_.emplace(node, zones_.size());
      zones_.push_back(fleet.get_zone(node));
      ++zone_sizes_[zones_.back()];
    }
  }

  /// The most `holders` in a loss that is promised from the acknowledgment on.
  unsigned count_immediate_loss(std::span<const NodeId> holders) const {
    return count_loss(holders, (zones_.size() + 2) / 3);
  }
  /// Likewise for a `fully_redundant` cluster.
  unsigned count_final_loss(std::span<const NodeId> holders) const {
    return count_loss(holders, (zones_.size() - 1) / 2);
  }

 private:
  unsigned count_loss(std::span<const NodeId> holders, std::size_t range_size) const {
    std::vector<unsigned> counts(zones_.size());
    std::map<unsigned, unsigned> zone_counts;
    for (const NodeId holder : holders) {
      ++counts[positions_.at(holder)];
      ++zone_counts[zones_[positions_.at(holder)]];
    }
    if (counts.size() <= 31) {
      std::ranges::sort(counts, std::greater());
      return std::reduce(counts.begin(), counts.begin() + (std::ssize(counts) - 1) / 2);
    }
    std::partial_sum(counts.begin(), counts.end(), counts.begin());
    unsigned worst_count = counts[range_size - 1];
    for (std::size_t end = range_size; end < counts.size(); ++end)
      worst_count = std::max(worst_count, counts[end] - counts[end - range_size]);
    for (const auto& [zone, count] : zone_counts) {
      if (5 * zone_sizes_.at(zone) <= 2 * zones_.size()) worst_count = std::max(worst_count, count);
    }
    return worst_count;
  }

  std::map<NodeId, std::size_t> positions_;
  std::vector<unsigned> zones_;  ///< By position.
  std::map<unsigned, std::size_t> zone_sizes_;
};

/// The writes that a promised loss can destroy, if the worst of their holders make the quorum.
unsigned count_endangered_writes(const SimulatedFleet& fleet, const std::vector<WritePlan>& plans) {
  const PromisedLosses losses(fleet);
  return std::ranges::count_if(plans, [&](const WritePlan& plan) {
    return plan.quorum < get_locator(plan.segment).data_count +
                             losses.count_immediate_loss(std::span(plan.holders).first(plan.usable_count));
  });
}

unsigned count_endangered_segments(const SimulatedFleet& fleet) {
  const PromisedLosses losses(fleet);
  return std::ranges::count_if(fleet.list_readable_fragments(), [&](const auto& fragments) {
    return fragments.holders.size() < fragments.data_count + losses.count_final_loss(fragments.holders);
  });
}

std::vector<unsigned> list_node_counts(unsigned first_count) {
  std::vector<unsigned> node_counts(131 - first_count);
  std::iota(node_counts.begin(), node_counts.end(), first_count);
  node_counts.insert(node_counts.end(), {400, 1000});
  return node_counts;
}

std::vector<unsigned> list_zone_counts(unsigned node_count) {
  if (node_count <= kMaxStripeWidth) return {1, 3};
  return {1, 2, 3, 4, 5, 6, 8, 13, 16, 17, 25, 31, 33};
}

WriteRequest make_request(const SimulatedFleet& fleet, std::uint64_t size, NodeId down_begin,
                          NodeId down_end) {
  return {.size = size, .cluster_size = fleet.list_members().size(), .is_usable = [=](NodeId node) {
            return node < down_begin || node >= down_end;
          }};
}

class PromisedLossTest : public testing::TestWithParam<ZoneOrder> {};

TEST_P(PromisedLossTest, NewSegmentsSurviveWithoutAddedSlots) {
  for (const unsigned node_count : list_node_counts(1)) {
    for (const unsigned zone_count : list_zone_counts(node_count)) {
      SCOPED_TRACE(fmt::format("{} nodes in {} zones", node_count, zone_count));
      SimulatedFleet fleet(node_count, make_zones(GetParam(), node_count, zone_count), node_count,
                           kCurrentLayout);
      const std::vector<WritePlan> plans = fleet.write_segments();
      const std::vector<Stripe>& stripes = fleet.get_placement().get_stripes(1);
      ASSERT_EQ(plans.size(), 2 * stripes.size());
      ASSERT_EQ(count_endangered_writes(fleet, plans), 0);
      fleet.advance_time(SimulatedFleet::kStep);
      ASSERT_EQ(count_endangered_segments(fleet), 0);
      if (node_count <= kMaxStripeWidth) continue;
      for (const WritePlan& plan : plans) ASSERT_GT(plan.usable_count, plan.quorum);
      for (const Stripe& stripe : stripes) {
        ASSERT_EQ(stripe.slots.size(), stripe.width);
        ASSERT_LE(stripe.parity_count, stripe.width * 3 / 5);
      }
    }
  }
}

TEST_P(PromisedLossTest, OnlyTheMajorityWritesDuringAPartition) {
  for (const unsigned node_count : list_node_counts(kMaxStripeWidth + 1)) {
    const unsigned zone_count = 1 + mix_bits(node_count) % 33;
    SCOPED_TRACE(fmt::format("{} nodes in {} zones", node_count, zone_count));
    SimulatedFleet fleet(node_count, make_zones(GetParam(), node_count, zone_count), node_count,
                         kCurrentLayout);
    const PlacementLog& placement = fleet.get_placement();
    const NodeId minority_size = (node_count - 1) / 2;
    const std::vector<WritePlan> undisturbed_plans = fleet.write_segments();
    for (const WritePlan& plan : undisturbed_plans)
      ASSERT_GT(plan.quorum, PromisedLosses(fleet).count_final_loss(plan.holders));
    for (NodeId begin = 0; begin + minority_size <= node_count; begin += 1 + node_count / 40) {
      WriteRequest request = make_request(fleet, 4 << 20, begin, begin + minority_size);
      request.confirmed_outage = make_node_range(begin, begin + minority_size);
      ASSERT_GE(count_surplus_holders(placement, request), 0) << begin;
      ASSERT_TRUE(plan_write(placement, request).is_feasible()) << begin;
    }
    std::vector<NodeId> nodes(node_count);
    std::iota(nodes.begin(), nodes.end(), 0);
    std::ranges::shuffle(nodes, fleet.random);
    const std::vector<NodeId> first_stripe = placement.get_stripes(1).front().list_holders();
    std::stable_partition(nodes.begin(), nodes.end(),
                          [&](NodeId node) { return std::ranges::count(first_stripe, node) > 0; });
    const std::set<NodeId> minority(nodes.begin(), nodes.begin() + minority_size);
    ASSERT_LT(
        count_surplus_holders(placement, {.is_usable = [&](NodeId node) { return minority.contains(node); }}),
        0);
    ASSERT_LT(count_surplus_holders(placement, make_request(fleet, 1, node_count / 2, node_count)), 0);
    const std::set<NodeId> half(nodes.begin(), nodes.begin() + node_count / 2);
    ASSERT_LT(
        count_surplus_holders(placement, {.is_usable = [&](NodeId node) { return half.contains(node); }}), 0);
  }
}

std::set<NodeId> draw_nodes(SimulatedFleet& fleet, std::size_t count) {
  const std::set<NodeId> running = fleet.list_running_nodes();
  std::set<NodeId> nodes;
  std::ranges::sample(running, std::inserter(nodes, nodes.end()), count, fleet.random);
  return nodes;
}

/// Applies an addition, a removal, a replacement, a lasting failure, or the start or end of an outage.
void apply_random_change(SimulatedFleet& fleet, std::set<NodeId>& down_nodes) {
  const std::set<NodeId> running = fleet.list_running_nodes();
  const bool is_complete = running == fleet.list_members();
  const unsigned change = fleet.random() % 7;
  if (change == 0) {
    for (auto count = 1 + fleet.random() % (running.size() / 3 + 1); count > 0; --count) fleet.add_node();
  } else if (change == 1 && running.size() > down_nodes.size() + 4) {
    fleet.remove_node(*draw_nodes(fleet, 1).begin());
  } else if (!down_nodes.empty()) {
    for (const NodeId node : std::exchange(down_nodes, {})) fleet.start_node(node);
  } else if (!is_complete) {
    fleet.add_node();
  } else if (change <= 3 && running.size() >= 3) {
    fleet.destroy_node(*draw_nodes(fleet, 1).begin());
    if (change == 3) fleet.add_node();
  } else if (running.size() >= 3) {
    const std::size_t count = change == 4 ? 1 : 1 + fleet.random() % ((running.size() - 1) / 2);
    std::copy_n(std::next(running.begin(), fleet.random() % (running.size() - count + 1)), count,
                std::inserter(down_nodes, down_nodes.end()));
    for (const NodeId node : down_nodes) fleet.stop_node(node);
  }
}

/// Writes in each phase of a change, with and without slow nodes. Returns the endangered writes.
unsigned write_until_settled(SimulatedFleet& fleet) {
  unsigned endangered_count = 0;
  for (auto time = 0s; time < kSettlingTime; time += SimulatedFleet::kStep) {
    const bool is_suspension = time == SimulatedFleet::kReplacementDelay;
    fleet.delays_retirement = is_suspension && fleet.random() % 2 == 0;
    fleet.advance_time(SimulatedFleet::kStep);
    if (is_suspension || fleet.random() % 8 == 0) {
      const std::size_t slow_count = fleet.random() % 2 * fleet.list_members().size() / 8;
      endangered_count += count_endangered_writes(fleet, fleet.write_segments(draw_nodes(fleet, slow_count)));
    }
  }
  fleet.advance_time(SimulatedFleet::kStep);
  return endangered_count;
}

/// The first `old_step_count` changes are those of release 0.5.0.
void check_history(ZoneOrder order, unsigned node_count, unsigned seed, int step_count, int old_step_count) {
  const unsigned zone_count = 1 + mix_bits(seed) % (seed % 2 == 0 ? 4 : 33);
  SimulatedFleet fleet(node_count, make_zones(order, node_count, zone_count), seed,
                       old_step_count > 0 ? StripeLayout::kByMargin : kCurrentLayout);
  fleet.write_segments();
  fleet.advance_time(SimulatedFleet::kStep);
  std::set<NodeId> down_nodes;
  for (int step = 0; step < step_count; ++step) {
    SCOPED_TRACE(fmt::format("{} nodes in {} zones, seed {}, step {}", node_count, zone_count, seed, step));
    if (step < old_step_count) {
      apply_random_change(fleet, down_nodes);
      write_until_settled(fleet);
      continue;
    }
    if (step > 0 && step == old_step_count) {
      for (const NodeId node : std::exchange(down_nodes, {})) fleet.start_node(node);
      fleet.upgrade_release();
    } else {
      apply_random_change(fleet, down_nodes);
    }
    ASSERT_EQ(write_until_settled(fleet), 0);
    ASSERT_EQ(fleet.count_unreadable_segments(), 0);
    if (fleet.list_members() != fleet.list_running_nodes()) continue;
    ASSERT_EQ(count_endangered_segments(fleet), 0);
  }
}

/// DFAMIN_HISTORY_COUNT sets the histories of each size.
void check_histories(ZoneOrder order, int old_step_count) {
  const char* const text = std::getenv("DFAMIN_HISTORY_COUNT");
  const unsigned history_count = text == nullptr ? 1 : std::stoul(text);
  for (const unsigned node_count : list_node_counts(1)) {
    for (unsigned index = 0; index < history_count && !testing::Test::HasFailure(); ++index) {
      const unsigned seed = 10'000 * (3 * index + static_cast<unsigned>(order)) + node_count + index;
      check_history(order, node_count, seed, node_count > 130 ? 6 : 8, old_step_count);
    }
  }
}

TEST_P(PromisedLossTest, SegmentsSurviveAfterRandomChanges) { check_histories(GetParam(), 0); }

TEST_P(PromisedLossTest, SegmentsOfTheEarlierLayoutAreRepaired) { check_histories(GetParam(), 4); }

INSTANTIATE_TEST_SUITE_P(AllZoneOrders, PromisedLossTest,
                         testing::Values(ZoneOrder::kAdjacent, ZoneOrder::kAlternating, ZoneOrder::kRandom));

TEST(EarlierLayoutTest, AcknowledgesWritesThatAnAdjacentThirdDestroys) {
  for (const auto& [node_count, zone_count] : {std::pair(32, 8), {33, 17}, {400, 31}}) {
    SimulatedFleet fleet(node_count, make_zones(ZoneOrder::kAlternating, node_count, zone_count), 1,
                         StripeLayout::kByMargin);
    EXPECT_GT(count_endangered_writes(fleet, fleet.write_segments()), 0) << node_count;
  }
}

TEST(EarlierLayoutTest, WriteBeforeARetirementIsRepairedByTheUpgrade) {
  SimulatedFleet fleet(34, make_zones(ZoneOrder::kAlternating, 34, 3), 1, StripeLayout::kByMargin);
  fleet.destroy_node(2);
  fleet.delays_retirement = true;
  fleet.advance_time(kSettlingTime);
  fleet.write_segments();
  fleet.delays_retirement = false;
  fleet.advance_time(kSettlingTime);
  ASSERT_EQ(fleet.list_members(), fleet.list_running_nodes());
  ASSERT_GT(count_endangered_segments(fleet), 0);
  fleet.upgrade_release();
  fleet.advance_time(kSettlingTime);
  EXPECT_EQ(count_endangered_segments(fleet), 0);
}

TEST(EarlierLayoutTest, OnlyItEndangersAWriteDuringAnOutageAfterRemovalsAndARetirement) {
  for (const StripeLayout layout : {StripeLayout::kByMargin, kCurrentLayout}) {
    SimulatedFleet fleet(31, make_zones(ZoneOrder::kAdjacent, 31, 1), 1, layout);
    fleet.destroy_node(23);
    fleet.advance_time(kSettlingTime);
    fleet.write_segments();
    for (const NodeId node : {4, 19, 17, 2}) fleet.remove_node(node);
    fleet.advance_time(kSettlingTime);
    fleet.destroy_node(1);
    fleet.advance_time(kSettlingTime);
    ASSERT_EQ(fleet.list_members(), fleet.list_running_nodes());
    EXPECT_EQ(count_endangered_segments(fleet) > 0, layout != kCurrentLayout);
    fleet.upgrade_release();
    fleet.advance_time(kSettlingTime);
    EXPECT_EQ(count_endangered_segments(fleet), 0);
  }
}

TEST(ReleasedSlotTest, SingleOutagesLeaveNoFragmentsBehind) {
  for (const unsigned node_count : {12, 32, 34, 36, 42, 100}) {
    for (const unsigned zone_count : {1, 3}) {
      SimulatedFleet fleet(node_count, zone_count, node_count);
      fleet.write_segments();
      fleet.advance_time(kSettlingTime);
      const std::map<NodeId, std::uint64_t> stored_bytes = fleet.get_stored_bytes();
      for (int outage = 0; outage < 30; ++outage) {
        SCOPED_TRACE(fmt::format("{} nodes in {} zones, outage {}", node_count, zone_count, outage));
        const NodeId node = fleet.random() % node_count;
        fleet.stop_node(node);
        fleet.advance_time(kSettlingTime);
        ASSERT_EQ(count_endangered_segments(fleet), 0);
        fleet.start_node(node);
        fleet.advance_time(kSettlingTime);
        ASSERT_EQ(fleet.get_stored_bytes(), stored_bytes);
      }
    }
  }
}

}  // namespace
}  // namespace dfamin::storage
