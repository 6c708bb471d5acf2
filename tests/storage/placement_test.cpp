#include <gtest/gtest.h>

#include <random>

#include "base/format_version.h"
#include "storage/locator.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

constexpr std::uint64_t kLargeSize = 4 << 20;

/// Small and large writes that start at every slot of every stripe.
std::vector<WritePlan> plan_writes(const PlacementLog& placement, const std::set<NodeId>& down_nodes = {}) {
  const std::size_t node_count = placement.get_topology().size();
  std::vector<WritePlan> plans;
  for (std::uint64_t segment_id = 0; segment_id < 2 * node_count; ++segment_id) {
    for (const std::uint64_t size : {std::uint64_t{100}, kLargeSize}) {
      plans.push_back(plan_write(placement, {segment_id, size, Retention::kInput, node_count,
                                             [&](NodeId node) { return !down_nodes.contains(node); }}));
    }
  }
  return plans;
}

/// The holders that may be lost if nothing beyond the quorum was stored.
unsigned get_tolerance(const WritePlan& plan) { return plan.quorum - get_locator(plan.segment).data_count; }

unsigned count_in_zone(const WritePlan& plan, unsigned zone) {
  return std::count_if(plan.holders.begin(), plan.holders.begin() + plan.usable_count,
                       [&](NodeId node) { return node % 3 == zone; });
}

TEST(PlacementTest, SmallClusterWritesWithAnyMinorityDownAndToleratesAnother) {
  for (unsigned node_count = 1; node_count <= 10; ++node_count) {
    const std::set<NodeId> nodes = make_node_range(0, node_count);
    const PlacementLog placement = change_nodes(PlacementLog(), nodes);
    const unsigned minority = (node_count - 1) / 2;
    for (unsigned down_count = 0; down_count <= minority; ++down_count) {
      for (const std::set<NodeId>& down_nodes : list_subsets(nodes, down_count)) {
        for (const WritePlan& plan : plan_writes(placement, down_nodes)) {
          ASSERT_TRUE(plan.is_feasible());
          ASSERT_GE(get_tolerance(plan), minority);
          ASSERT_EQ(std::set(plan.holders.begin(), plan.holders.end()).size(), plan.holders.size());
        }
      }
    }
  }
}

TEST(PlacementTest, LargeClusterWritesWithOneZoneDownAndToleratesAnother) {
  for (const unsigned node_count : {11, 12, 16, 31, 32, 47, 63, 100, 400, 1000}) {
    const PlacementLog placement = change_nodes(PlacementLog(), make_node_range(0, node_count), 3);
    std::set<NodeId> first_zone;
    for (NodeId node = 0; node < node_count; node += 3) first_zone.insert(node);
    for (const std::set<NodeId>& down_nodes : {std::set<NodeId>(), first_zone}) {
      for (const WritePlan& plan : plan_writes(placement, down_nodes)) {
        ASSERT_GT(plan.usable_count, plan.quorum) << node_count;
        for (unsigned zone = 0; zone < 3; ++zone)
          ASSERT_GE(get_tolerance(plan), count_in_zone(plan, zone)) << node_count;
      }
    }
  }
}

TEST(PlacementTest, StripeHasNoTwoNodesOfOneHost) {
  Topology topology;
  for (NodeId node = 0; node < 1000; ++node) topology[node] = {node / 8 % 3, node / 8};
  for (const Stripe& stripe : build_stripes(topology, StripeLayout::kByDomainAndPosition)) {
    std::set<std::uint32_t> hosts;
    for (const std::vector<NodeId>& holders : stripe.slots) hosts.insert(topology[holders.back()].host);
    EXPECT_EQ(hosts.size(), stripe.width);
  }
}

TEST(PlacementTest, StoredAndServedBytesAreBalanced) {
  for (const unsigned node_count : {7, 16, 33, 100, 400}) {
    std::vector<double> stored_bytes(node_count);
    std::vector<double> data_bytes(node_count);
    for (const WritePlan& plan :
         plan_writes(change_nodes(PlacementLog(), make_node_range(0, node_count), 3))) {
      for (std::size_t index = 0; index < plan.holders.size(); ++index) {
        stored_bytes[plan.holders[index]] += get_fragment_size(plan.segment);
        if (index < get_locator(plan.segment).data_count)
          data_bytes[plan.holders[index]] += get_fragment_size(plan.segment);
      }
    }
    for (const std::vector<double>& bytes : {stored_bytes, data_bytes}) {
      EXPECT_LE(std::ranges::max(bytes), 1.2 * std::reduce(bytes.begin(), bytes.end()) / node_count)
          << node_count;
    }
  }
}

TEST(PlacementTest, EarlierSegmentsTolerateAnyMinorityAfterMembershipChanges) {
  std::mt19937 random(1);
  const auto draw_nodes = [&](unsigned max_count) {
    const NodeId begin = random() % 8;
    return make_node_range(begin, begin + 1 + random() % max_count);
  };
  for (int trial = 0; trial < 100; ++trial) {
    const PlacementLog first = change_nodes(PlacementLog(), draw_nodes(trial % 2 == 0 ? 10 : 40));
    const std::set<NodeId> nodes = draw_nodes(10);
    const PlacementLog last = change_nodes(change_nodes(first, draw_nodes(12)), nodes);
    const std::vector<std::set<NodeId>> minorities = list_subsets(nodes, (nodes.size() - 1) / 2);
    for (const WritePlan& plan : plan_writes(first, {7, 8})) {
      const std::vector<FragmentHolders> fragments = locate_fragments(last, plan.segment);
      for (const std::set<NodeId>& lost_nodes : minorities) {
        const auto is_readable = [&](const FragmentHolders& fragment) {
          return nodes.contains(fragment.holders.back()) && !lost_nodes.contains(fragment.holders.back());
        };
        ASSERT_GE(std::ranges::count_if(fragments, is_readable), get_locator(plan.segment).data_count)
            << trial;
      }
    }
  }
}

TEST(PlacementTest, RemovalFromLargeClusterMovesOneSlotWithinItsZone) {
  const PlacementLog first = change_nodes(PlacementLog(), make_node_range(0, 90), 3);
  const PlacementLog second = change_nodes(first, make_node_range(1, 90), 3);
  std::vector<std::vector<NodeId>> moved_slots;
  for (const Stripe& stripe : second.get_stripes(1)) {
    EXPECT_FALSE(stripe.has_shared_holders);
    std::ranges::copy_if(stripe.slots, std::back_inserter(moved_slots),
                         [](const auto& holders) { return holders.size() > 1; });
  }
  ASSERT_EQ(moved_slots.size(), 1);
  EXPECT_EQ(moved_slots[0].front(), 0);
  EXPECT_EQ(moved_slots[0].back() % 3, 0);
}

TEST(PlacementTest, StripeLayoutIsPartOfTheStoredFormat) {
  const PlacementLog first = change_nodes(PlacementLog(), {0, 1, 2, 3, 6, 9, 10}, 3);
  const PlacementLog second = change_nodes(first, {1, 2, 3, 4, 6}, 3);
  const std::vector<std::vector<NodeId>> expected = {{0, 4}, {1}, {3}, {2}, {6}, {10, 2}, {9, 1}};
  EXPECT_EQ(second.get_stripes(1).at(0).slots, expected);
}

TEST(PlacementTest, RejectsMalformedLog) {
  const std::string encoded = PlacementLog().encode_extended(std::vector<PlacementEvent>(1));
  EXPECT_EQ(PlacementLog(encoded).get_version(), 1);
  EXPECT_THROW(PlacementLog(encoded.substr(0, encoded.size() - 1)), CorruptDataError);
  EXPECT_THROW(PlacementLog("\x06" + encoded.substr(1)), UnsupportedVersionError);
}

}  // namespace
}  // namespace dfamin::storage
