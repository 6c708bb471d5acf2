// Repair by margin: replacing machines loses nothing, and an outage leaves nothing behind.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/storage/simulated_fleet.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

constexpr auto kReplacementInterval = 30s;
/// Enough for a slot to move, and for its repair.
constexpr auto kSettlingTime = 40s;

NodeId draw_node(const std::set<NodeId>& nodes, SimulatedFleet& fleet) {
  return *std::next(nodes.begin(), fleet.random() % nodes.size());
}

unsigned count_fatal_tolerated_losses(const SimulatedFleet& fleet, unsigned zone_count) {
  const std::set<NodeId> members = fleet.list_members();
  if (members.size() <= kMaxStripeWidth) return fleet.count_segments_that_a_minority_destroys();
  std::vector<std::set<NodeId>> losses = list_tolerated_losses(members, zone_count);
  const std::vector<NodeId> lines(members.begin(), members.end());
  const auto minority_size = (std::ssize(lines) - 1) / 2;
  for (auto first = lines.begin(); lines.end() - first >= minority_size; ++first)
    losses.emplace_back(first, first + minority_size);
  return std::ranges::count_if(losses,
                               [&](const auto& nodes) { return fleet.count_unreadable_segments(nodes) > 0; });
}

std::uint64_t sum_stored_bytes(const SimulatedFleet& fleet, const std::set<NodeId>& nodes) {
  std::uint64_t sum = 0;
  for (const auto& [node, bytes] : fleet.get_stored_bytes()) sum += nodes.contains(node) ? bytes : 0;
  return sum;
}

SimulatedFleet create_filled_fleet(unsigned node_count, unsigned zone_count = 1, unsigned seed = 1) {
  SimulatedFleet fleet(node_count, zone_count, seed);
  fleet.write_segments();
  fleet.advance_time(SimulatedFleet::kStep);
  return fleet;
}

std::size_t count_slots(const SimulatedFleet& fleet) {
  return fleet.get_placement().get_stripes(1).at(0).slots.size();
}

/// Returns the holder of the slot that node 0 had in the first stripe.
NodeId find_successor(const SimulatedFleet& fleet) {
  const auto& slots = fleet.get_placement().get_stripes(1).at(0).slots;
  return std::ranges::find_if(slots, [](const auto& holders) { return std::ranges::count(holders, 0) > 0; })
      ->back();
}

class ReplacementTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(ReplacementTest, EveryMachineIsReplacedThreeTimes) {
  const auto [is_added_first, is_random] = GetParam();
  for (unsigned node_count = 3; node_count <= 40; ++node_count) {
    const unsigned zone_count = node_count % 2 == 0 && is_random ? 3 : 1;
    SimulatedFleet fleet = create_filled_fleet(node_count, zone_count, /*seed=*/node_count);
    for (unsigned replacement = 0; replacement < 3 * node_count; ++replacement) {
      SCOPED_TRACE(fmt::format("node_count {}, replacement {}", node_count, replacement));
      const std::set<NodeId> running = fleet.list_running_nodes();
      const NodeId victim = is_random ? draw_node(running, fleet) : *running.begin();
      // About four times in each round, so that every phase of a replacement has segments.
      const auto write_sometimes = [&] {
        if (fleet.random() % node_count < 2) fleet.write_segments();
      };
      if (is_added_first) {
        fleet.add_node();
        write_sometimes();
        fleet.advance_time(SimulatedFleet::kStep);
      }
      fleet.destroy_node(victim);
      ASSERT_EQ(fleet.count_unreadable_segments(), 0);
      ASSERT_GT(2 * fleet.list_running_nodes().size(), fleet.list_members().size());
      if (!is_added_first) fleet.add_node();
      write_sometimes();
      fleet.advance_time(kReplacementInterval - (is_added_first ? SimulatedFleet::kStep : 0s));
      ASSERT_LE(fleet.get_max_fragments_per_node(), 1);
    }
    fleet.advance_time(kSettlingTime);
    // An even cluster has then had one more running node, and awaits the return of the last one that stopped.
    if (is_added_first && node_count % 2 == 0) {
      fleet.add_node();
      fleet.advance_time(kSettlingTime);
    }
    EXPECT_EQ(fleet.list_members(), fleet.list_running_nodes()) << node_count;
    EXPECT_EQ(count_fatal_tolerated_losses(fleet, zone_count), 0) << node_count;
  }
}

INSTANTIATE_TEST_SUITE_P(AddedFirstAndRandom, ReplacementTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST(MinorityTest, AcknowledgedWriteSurvivesAnyMinorityOfOneStripeWhileAnotherIsDown) {
  for (unsigned node_count = 1; node_count <= kMaxStripeWidth; ++node_count) {
    const SimulatedFleet fleet = create_filled_fleet(node_count);
    const unsigned minority_size = (node_count - 1) / 2;
    for (NodeId down_count = 0; down_count <= minority_size; ++down_count) {
      for (const std::uint64_t size : {100, 30'000, 4 << 20}) {
        const WritePlan plan = plan_write(
            fleet.get_placement(),
            {1, size, Retention::kInput, node_count, [=](NodeId node) { return node >= down_count; }});
        ASSERT_TRUE(plan.is_feasible()) << down_count << " of " << node_count;
        ASSERT_GE(plan.quorum, get_locator(plan.segment).data_count + minority_size) << node_count;
      }
    }
  }
}

TEST(MinorityTest, LargeClusterSurvivesAnyAdjacentMinorityWithoutRepair) {
  for (const unsigned node_count : {32, 33, 47, 62, 63, 94, 121, 218, 400}) {
    for (const unsigned zone_count : {1, 3}) {
      const SimulatedFleet fleet = create_filled_fleet(node_count, zone_count);
      EXPECT_EQ(count_fatal_tolerated_losses(fleet, zone_count), 0) << node_count;
      for (const Stripe& stripe : fleet.get_placement().get_stripes(1)) {
        EXPECT_EQ(stripe.slots.size(), stripe.width) << node_count;
        EXPECT_LE(stripe.parity_count, stripe.width * 3 / 5) << node_count << " in " << zone_count;
      }
    }
  }
}

TEST(MarginTest, SimulationLosesDataIfReplacementsOutrunTheRepair) {
  SimulatedFleet fleet = create_filled_fleet(5);
  for (NodeId node = 0; node < 4; ++node) {
    fleet.destroy_node(node);
    fleet.add_node();
    fleet.advance_time(SimulatedFleet::kStep);
  }
  EXPECT_GT(fleet.count_unreadable_segments(), 0);
}

TEST(MarginTest, ReplacementInheritsAllSlotsThatRemovalsHaveDoubled) {
  SimulatedFleet fleet = create_filled_fleet(12);
  for (NodeId node = 5; node < 12; ++node) fleet.remove_node(node);
  const std::size_t slot_count = count_slots(fleet);
  for (int replacement = 0; replacement < 15; ++replacement) {
    fleet.destroy_node(*fleet.list_running_nodes().begin());
    fleet.add_node();
    fleet.advance_time(kSettlingTime);
    ASSERT_EQ(count_fatal_tolerated_losses(fleet, 1), 0) << replacement;
  }
  EXPECT_LE(count_slots(fleet), slot_count + 2);
}

TEST(MarginTest, OutageAddsOnlyWhatTheMarginNeedsAndItsEndFreesThat) {
  struct Outage {
    unsigned node_count = 0;
    unsigned down_count = 0;
    double max_mean_growth = 1;
  };
  for (const auto& [node_count, down_count, max_mean_growth] :
       std::vector<Outage>{{4, 1}, {5, 2}, {12, 5}, {31, 15}, {400, 40}, {400, 133, 1.2}, {400, 199, 1.6}}) {
    SCOPED_TRACE(fmt::format("{} of {} nodes", down_count, node_count));
    SimulatedFleet fleet = create_filled_fleet(node_count);
    const std::map<NodeId, std::uint64_t> stored_bytes = fleet.get_stored_bytes();
    const std::set<NodeId> survivors = make_node_range(down_count, node_count);
    const double survivor_bytes = sum_stored_bytes(fleet, survivors);
    for (NodeId node = 0; node < down_count; ++node) fleet.stop_node(node);
    fleet.advance_time(1h);
    const double growth = sum_stored_bytes(fleet, survivors) / survivor_bytes;
    EXPECT_LE(growth, max_mean_growth);
    EXPECT_GE(growth, max_mean_growth - 0.1);
    EXPECT_EQ(fleet.get_max_fragments_per_node(), 1);
    EXPECT_EQ(fleet.count_unreadable_segments(), 0);
    for (NodeId node = 0; node < down_count; ++node) fleet.start_node(node);
    fleet.advance_time(kSettlingTime);
    EXPECT_EQ(fleet.get_stored_bytes(), stored_bytes);
  }
}

TEST(MarginTest, SlotReturnsToTheEarliestHolderThatRuns) {
  SimulatedFleet fleet = create_filled_fleet(5);
  for (int count = 0; count < 2; ++count) fleet.add_node();
  const auto expect_holder = [&](const std::set<NodeId>& expected) {
    fleet.advance_time(kSettlingTime);
    const NodeId holder = find_successor(fleet);
    EXPECT_TRUE(expected.contains(holder)) << holder;
    return holder;
  };
  expect_holder({0});
  fleet.stop_node(0);
  const NodeId substitute = expect_holder({5, 6});
  fleet.stop_node(substitute);
  expect_holder({substitute == 5 ? 6U : 5U});
  fleet.start_node(substitute);
  expect_holder({substitute});
  fleet.start_node(0);
  expect_holder({0});
}

TEST(MarginTest, FullNodeTakesOnlyTheSlotOfARetiredNode) {
  SimulatedFleet fleet = create_filled_fleet(5);
  fleet.full_nodes = {fleet.add_node(), fleet.add_node()};
  fleet.advance_time(kSettlingTime);
  fleet.stop_node(0);
  fleet.advance_time(1h);
  EXPECT_EQ(find_successor(fleet), 0);
  fleet.full_nodes.erase(6);
  fleet.advance_time(kSettlingTime);
  EXPECT_EQ(find_successor(fleet), 6);

  SimulatedFleet replaced = create_filled_fleet(5);
  replaced.destroy_node(0);
  replaced.full_nodes = {replaced.add_node()};
  replaced.advance_time(kSettlingTime);
  EXPECT_EQ(find_successor(replaced), 5);
}

/// Applies a growth, a removal, a replacement or the start or end of a tolerated outage.
void apply_random_change(SimulatedFleet& fleet, unsigned zone_count, bool allows_removal,
                         std::set<NodeId>& down_nodes) {
  const std::set<NodeId> running = fleet.list_running_nodes();
  const unsigned change = fleet.random() % 5;
  if (change == 0) {
    for (auto count = 1 + fleet.random() % std::min<std::size_t>(running.size(), 20); count > 0; --count)
      fleet.add_node();
  } else if (change == 1 && allows_removal && running.size() > down_nodes.size() + 2) {
    fleet.remove_node(draw_node(running, fleet));
  } else if (!down_nodes.empty()) {
    for (const NodeId node : std::exchange(down_nodes, {})) fleet.start_node(node);
  } else if (change == 2 && running.size() >= 3) {
    fleet.destroy_node(draw_node(running, fleet));
    fleet.add_node();
  } else {
    const auto losses = list_tolerated_losses(fleet.list_members(), zone_count);
    down_nodes = losses[fleet.random() % losses.size()];
    for (const NodeId node : down_nodes) fleet.stop_node(node);
  }
}

TEST(MarginTest, SegmentsSurviveEachToleratedLossAfterRandomChanges) {
  for (unsigned seed = 0; seed < 120; ++seed) {
    const unsigned zone_count = seed % 2 == 0 ? 1 : 3;
    const bool allows_removal = seed % 4 < 2;
    SimulatedFleet fleet = create_filled_fleet(1 + seed * 7 % (seed % 3 == 0 ? 70 : 10), zone_count, seed);
    std::set<NodeId> down_nodes;
    for (int step = 0; step < 12; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      apply_random_change(fleet, zone_count, allows_removal, down_nodes);
      fleet.write_segments();
      fleet.advance_time(kSettlingTime);
      ASSERT_EQ(fleet.count_unreadable_segments(), 0);
      ASSERT_TRUE(allows_removal || fleet.get_max_fragments_per_node() <= 1);
      if (fleet.list_members() != fleet.list_running_nodes()) continue;
      ASSERT_EQ(count_fatal_tolerated_losses(fleet, zone_count), 0);
    }
    const PlacementLog replayed(fleet.get_encoded_placement());
    for (std::uint32_t version = 1; version <= replayed.get_version(); ++version)
      ASSERT_EQ(replayed.get_stripes(version), fleet.get_placement().get_stripes(version)) << seed;
  }
}

TEST(MarginTest, TenNodesTolerateLossesAfterAReplacementAndALastingFailure) {
  SimulatedFleet fleet = create_filled_fleet(10);
  fleet.add_node();
  fleet.write_segments();
  for (const NodeId node : {0, 1}) {
    fleet.destroy_node(node);
    fleet.advance_time(kSettlingTime);
  }
  ASSERT_EQ(fleet.list_members(), make_node_range(2, 11));
  EXPECT_EQ(count_fatal_tolerated_losses(fleet, 1), 0);
}

TEST(MarginTest, NodeThatIsHealthyBeforeTheLogHasItsReturnChangesNoCode) {
  SimulatedFleet fleet = create_filled_fleet(7);
  for (const NodeId node : {0, 1}) fleet.stop_node(node);
  fleet.advance_time(kSettlingTime);
  const auto plan_segment = [&](NodeId first_usable_node) {
    return plan_write(fleet.get_placement(), {1, 1 << 20, Retention::kResult, 7,
                                              [=](NodeId node) { return node >= first_usable_node; }})
        .segment;
  };
  EXPECT_EQ(plan_segment(0), plan_segment(2));
}

/// Adds and destroys up to four machines, in either order, with writes and short delays in between.
void replace_random_batch(SimulatedFleet& fleet) {
  std::set<NodeId> old_nodes = fleet.list_running_nodes();
  const std::size_t count = 1 + fleet.random() % std::min<std::size_t>(4, (old_nodes.size() - 1) / 2);
  const bool is_added_first = fleet.random() % 2 == 0;
  for (const bool is_addition : {is_added_first, !is_added_first}) {
    for (std::size_t index = 0; index < count; ++index) {
      if (is_addition) fleet.add_node();
      if (!is_addition) fleet.destroy_node(old_nodes.extract(draw_node(old_nodes, fleet)).value());
    }
    fleet.write_segments();
    fleet.advance_time(fleet.random() % 4 * SimulatedFleet::kStep);
  }
}

TEST(MarginTest, SegmentsSurviveEachToleratedLossAfterReplacementsInBatches) {
  for (unsigned seed = 0; seed < 120; ++seed) {
    const unsigned zone_count = seed % 2 == 0 ? 1 : 3;
    const unsigned node_count = 3 + seed / 4 * 5 % (seed % 3 == 0 ? 44 : 11);
    const unsigned removed_count = seed % 4 < 2 ? 0 : 1 + seed % 9;
    SimulatedFleet fleet = create_filled_fleet(node_count + removed_count, zone_count, seed);
    for (NodeId node = 0; node < removed_count; ++node) fleet.remove_node(node);
    for (int step = 0; step < 5; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      replace_random_batch(fleet);
      fleet.advance_time(kSettlingTime);
      ASSERT_EQ(fleet.list_members(), fleet.list_running_nodes());
      ASSERT_EQ(count_fatal_tolerated_losses(fleet, zone_count), 0);
    }
  }
}

TEST(MarginTest, EvenClusterKeepsTheMemberWhoseSuccessorHasRunBesideIt) {
  SimulatedFleet fleet = create_filled_fleet(4);
  fleet.add_node();
  fleet.advance_time(kSettlingTime);
  fleet.destroy_node(0);
  fleet.advance_time(1h);
  // A known issue, so the expectation must fail.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.list_members(), fleet.list_running_nodes()), "list_members");
}

TEST(MarginTest, RepeatedOutagesOfOneNodeLengthenTheLog) {
  SimulatedFleet fleet = create_filled_fleet(5);
  for (int outage = 0; outage < 1000; ++outage) {
    fleet.stop_node(0);
    fleet.advance_time(kReplacementInterval);
    fleet.start_node(0);
    fleet.advance_time(kReplacementInterval);
  }
  // A known issue, so the expectation must fail.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(fleet.get_placement().get_version(), 1000), "get_version");
}

}  // namespace
}  // namespace dfamin::storage
