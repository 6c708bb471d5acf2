// Placement against the loss of every adjacent third of the hosts file.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/hash.h"
#include "storage/locator.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

using Kind = PlacementEvent::Kind;

constexpr std::array<std::uint64_t, 3> kSegmentSizes = {100, 30'000, 4 << 20};

/// Adjacent nodes share a host or a zone, whose name hashes to an arbitrary value.
struct HostsFile {
  NodeId host_size = 1;
  NodeId zone_size = UINT32_MAX;

  FailureDomains get_domains(NodeId node) const {
    return {static_cast<std::uint32_t>(mix_bits(node / zone_size)),
            static_cast<std::uint32_t>(mix_bits(node / host_size))};
  }
};

std::string encode_change(const PlacementLog& placement, Kind kind, const std::set<NodeId>& nodes,
                          const HostsFile& hosts = {}) {
  std::vector<PlacementEvent> events;
  events.reserve(nodes.size());
  for (const NodeId node : nodes)
    events.push_back({.kind = kind, .node = node, .domains = hosts.get_domains(node)});
  return placement.encode_extended(events);
}

/// The log of release 0.1.0.
PlacementLog create_old_log(NodeId node_count, const HostsFile& hosts = {}) {
  return PlacementLog(encode_change(PlacementLog(), Kind::kJoin, make_node_range(0, node_count), hosts));
}

PlacementLog upgrade_log(const PlacementLog& placement) {
  return PlacementLog(encode_change(placement, Kind::kSpreadByPosition, {0}));
}

std::vector<NodeId> list_node_counts() {
  std::vector<NodeId> node_counts(400 - 10);
  std::iota(node_counts.begin(), node_counts.end(), 11);
  node_counts.push_back(1000);
  return node_counts;
}

/// Segments of each size on every stripe, while the nodes from `down_begin` to `down_end` are down.
std::vector<WritePlan> plan_writes(const PlacementLog& placement, NodeId down_begin = 0,
                                   NodeId down_end = 0) {
  std::vector<WritePlan> plans;
  const std::set<NodeId> down_nodes = make_node_range(down_begin, down_end);
  for (std::uint64_t id = 0; id < placement.get_stripes(placement.get_version()).size(); ++id) {
    for (const std::uint64_t size : kSegmentSizes) {
      plans.push_back(
          plan_write(placement, {id, size, Retention::kInput, placement.get_topology().size(),
                                 [&](NodeId node) { return !down_nodes.contains(node); }, 0, down_nodes}));
    }
  }
  return plans;
}

/// The most `holders` in any adjacent third of `placement`, rounded up.
unsigned count_in_worst_third(const PlacementLog& placement, const std::vector<NodeId>& holders) {
  std::vector<unsigned> prefix_counts = {0};
  for (const auto& node : placement.get_topology())
    prefix_counts.push_back(prefix_counts.back() + std::ranges::count(holders, node.first));
  const std::size_t third_size = (placement.get_topology().size() + 2) / 3;
  unsigned worst_count = 0;
  for (std::size_t end = third_size; end < prefix_counts.size(); ++end)
    worst_count = std::max(worst_count, prefix_counts[end] - prefix_counts[end - third_size]);
  return worst_count;
}

/// Requires that repair has finished.
bool survives_any_third(const PlacementLog& placement, const SegmentRef& segment) {
  std::vector<NodeId> holders;
  for (const FragmentHolders& fragment : locate_fragments(placement, segment))
    holders.push_back(fragment.holders.back());
  return holders.size() - count_in_worst_third(placement, holders) >= get_locator(segment).data_count;
}

TEST(AdjacentLossTest, AcknowledgedSegmentOfAnySizeSurvivesAnyThird) {
  for (const NodeId node_count : list_node_counts()) {
    for (const HostsFile& hosts : {HostsFile{}, {.host_size = 4}, {.zone_size = 10}}) {
      const PlacementLog placement = upgrade_log(create_old_log(node_count, hosts));
      for (const WritePlan& plan : plan_writes(placement)) {
        // Slots are interchangeable, so this covers every quorum from every first slot.
        const Locator locator = get_locator(plan.segment);
        std::vector<NodeId> holders;
        for (const auto& slot : placement.get_stripes(2).at(locator.stripe_index).slots)
          holders.push_back(slot.back());
        ASSERT_GE(plan.quorum - locator.data_count, count_in_worst_third(placement, holders)) << node_count;
      }
    }
  }
}

TEST(AdjacentLossTest, WritesSucceedWithoutAnyThirdAndKeepTheirTolerance) {
  for (const NodeId node_count : {31, 32, 33, 47, 62, 63, 94, 121, 218, 400, 1000}) {
    const PlacementLog placement = upgrade_log(create_old_log(node_count));
    const NodeId third_size = (node_count + 2) / 3;
    for (NodeId begin = 0; begin + third_size <= node_count; ++begin) {
      for (const WritePlan& plan : plan_writes(placement, begin, begin + third_size)) {
        const Locator locator = get_locator(plan.segment);
        ASSERT_GT(plan.usable_count, plan.quorum) << node_count;
        ASSERT_EQ(plan.quorum - locator.data_count,
                  placement.get_stripes(2).at(locator.stripe_index).tolerance);
      }
    }
  }
}

TEST(AdjacentLossTest, SegmentsOfAnOldLogMigrate) {
  unsigned endangered_count = 0;
  for (const NodeId node_count : list_node_counts()) {
    const PlacementLog old_placement = create_old_log(node_count);
    const PlacementLog placement = upgrade_log(old_placement);
    for (WritePlan& plan : plan_writes(old_placement)) {
      if (Locator locator = get_locator(plan.segment); plan.segment.size == kSegmentSizes[0]) {
        locator.fragment_count = 9;  // As release 0.1.0 wrote it.
        plan.segment.locator = std::bit_cast<decltype(SegmentRef::locator)>(locator);
      }
      endangered_count += survives_any_third(old_placement, plan.segment) ? 0 : 1;
      ASSERT_TRUE(survives_any_third(placement, plan.segment)) << node_count;
      const std::vector<FragmentHolders> fragments = locate_fragments(placement, plan.segment);
      for (const auto& [index, holders, absent_holders, is_released] :
           locate_fragments(old_placement, plan.segment))
        ASSERT_EQ(std::ranges::count(fragments.at(index).holders, holders.back()), 1) << node_count;
    }
  }
  EXPECT_GT(endangered_count, 0);
}

TEST(AdjacentLossTest, EarlierSegmentsSurviveAnyThirdAfterMembershipChanges) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    NodeId end_node = 1 + random() % 100;
    auto placement =
        std::make_unique<PlacementLog>(encode_change(create_old_log(end_node), Kind::kSpreadByPosition, {0}));
    std::vector<WritePlan> plans;
    for (int change = 0; change < 6; ++change) {
      std::ranges::copy(plan_writes(*placement), std::back_inserter(plans));
      const bool is_growth = placement->get_topology().size() < 50 || random() % 2 == 0;
      const NodeId begin = is_growth ? end_node : random() % end_node;
      const NodeId end = begin + 1 + random() % (is_growth ? 150 : placement->get_topology().size() / 3);
      if (is_growth) end_node = end;
      placement = std::make_unique<PlacementLog>(
          encode_change(*placement, is_growth ? Kind::kJoin : Kind::kLeave, make_node_range(begin, end)));
      if (placement->get_topology().size() < 31) continue;
      for (const WritePlan& plan : plans) ASSERT_TRUE(survives_any_third(*placement, plan.segment)) << trial;
    }
  }
}

TEST(RandomLossTest, JobOn400NodesSurvivesTheLossOf120In99PercentOfTheCases) {
  const PlacementLog placement = upgrade_log(create_old_log(400));
  const std::vector<WritePlan> plans = plan_writes(placement);
  std::vector<char> is_lost(400);
  std::fill_n(is_lost.begin(), 120, 1);
  std::mt19937 random(1);
  unsigned stall_count = 0;
  for (int trial = 0; trial < 10'000; ++trial) {
    std::ranges::shuffle(is_lost, random);
    const bool has_stalled = std::ranges::any_of(plans, [&](const WritePlan& plan) {
      return std::ranges::count(plan.holders, 0, [&](NodeId node) { return is_lost[node]; }) <
             get_locator(plan.segment).data_count;
    });
    stall_count += has_stalled ? 1 : 0;
  }
  EXPECT_LT(stall_count, 100);
}

TEST(RandomLossTest, DegradedStripesReceiveFewerSegments) {
  const PlacementLog placement = upgrade_log(create_old_log(400));
  const auto is_usable = [](NodeId node) { return mix_bits(node) % 10 >= 3; };
  std::map<NodeId, double> stored_bytes;
  double total_bytes = 0;
  for (std::uint64_t id = 0; id < 10'000; ++id) {
    const WritePlan plan = plan_write(placement, {id, 4 << 20, Retention::kInput, 400, is_usable});
    ASSERT_TRUE(plan.is_feasible());
    for (const NodeId holder : std::span(plan.holders).first(plan.usable_count)) {
      stored_bytes[holder] += get_fragment_size(plan.segment);
      total_bytes += get_fragment_size(plan.segment);
    }
  }
  for (const auto& [node, bytes] : stored_bytes)
    ASSERT_LE(bytes, 1.3 * total_bytes / stored_bytes.size()) << node;
}

}  // namespace
}  // namespace dfamin::storage
