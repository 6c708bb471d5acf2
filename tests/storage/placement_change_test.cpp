// Which changes the placement log records, and who writes them.
#include "storage/placement_change.h"

#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

/// A log that follows the outages of its members.
class OutageHistory {
 public:
  explicit OutageHistory(NodeId node_count) {
    for (NodeId node = 0; node < node_count; ++node)
      members.push_back({.node = node, .host = std::to_string(node)});
    update_log(0s);
  }

  /// Returns whether the log has recorded it.
  bool add_outage(std::span<StorageMember> nodes, Clock::duration duration, bool is_retired) {
    for (StorageMember& member : nodes)
      std::tie(member.is_healthy, member.is_retired) = std::pair(false, is_retired);
    const bool is_recorded = update_log(duration);
    for (StorageMember& member : nodes)
      std::tie(member.is_healthy, member.is_retired) = std::pair(true, false);
    update_log(0s);
    return is_recorded;
  }

  bool update_log(Clock::duration downtime) {
    const auto events = propose_events(
        *placement, members, [&](NodeId) { return downtime; }, 20s);
    if (!events.empty()) placement = std::make_unique<PlacementLog>(placement->encode_extended(events));
    return !events.empty();
  }

  std::size_t get_log_bytes() const { return placement->get_events().size_bytes(); }

  std::vector<StorageMember> members;
  std::unique_ptr<PlacementLog> placement = std::make_unique<PlacementLog>();
};

TEST(PlacementChangeTest, NodeThatKeepsFailingDoesNotFillTheLog) {
  OutageHistory history(6);
  const std::span failing = std::span(history.members).first(1);
  for (int count = 0; count < 60'000; ++count) {
    history.add_outage(failing, 1min, /*is_retired=*/count % 2 == 0);
    ASSERT_LT(history.get_log_bytes(), 256 << 10);
  }
  for (const bool is_retired : {false, true}) {
    EXPECT_TRUE(history.add_outage(failing, 10min, is_retired));
    EXPECT_TRUE(history.add_outage(std::span(history.members).last(1), 20s, is_retired));
  }
  // A removal does not wait for the damping.
  history.members[1].is_removed = true;
  history.add_outage(failing, 10s, /*is_retired=*/false);
  EXPECT_EQ(history.placement->get_events().rbegin()[1].kind, PlacementEvent::Kind::kJoin);
}

TEST(PlacementChangeTest, DailyOutagesOfAThousandNodesDoNotFillTheLog) {
  OutageHistory history(1000);
  for (int day = 0; day < 365; ++day) {
    for (std::size_t first = 0; first < history.members.size(); first += 250)
      history.add_outage(std::span(history.members).subspan(first, 250), 12h, /*is_retired=*/false);
    ASSERT_LT(history.get_log_bytes(), 1 << 20);
  }
  EXPECT_TRUE(history.add_outage(std::span(history.members).first(1), 48h, /*is_retired=*/false));
}

TEST(PlacementChangeTest, NextNodesWriteWhatTheLowestCannot) {
  StorageCluster cluster(5, {.reserved_disk_bytes = 0, .operation_timeout = 2min}, /*max_added_count=*/1);
  ASSERT_TRUE(wait_until([&] { return cluster.load_roster().topology.size() == 5; }));
  cluster.first_placement_writer = 2;
  const NodeId added = cluster.add_node();
  ASSERT_TRUE(wait_until([&] { return cluster.load_roster().topology.contains(added); }));
  StoredSegments stored;
  stored.write_segments(*cluster.open_store(0));
  stored.expect_readable(*cluster.open_store(added));
}

}  // namespace
}  // namespace dfamin::storage
