// In the logs of release 0.4.0, and in evacuations, every segment survives each tolerated loss after any
// sequence of joins, removals and outages.
#include <gtest/gtest.h>

#include <random>

#include "storage/locator.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

using Kind = PlacementEvent::Kind;

/// A placement log under random changes, with segments of each of its versions.
class RandomHistory {
 public:
  RandomHistory(unsigned seed, Kind layout_event) : random_(seed), zone_count_(seed % 2 == 0 ? 1 : 3) {
    events_.push_back({.kind = layout_event});
    add_nodes(1 + random_() % (seed % 3 == 0 ? 10 : 70));
    commit_version();
  }

  void apply_random_change() {
    const unsigned change = random_() % 4;
    if (change == 0) {
      add_nodes(1 + random_() % std::min<std::size_t>(2 * members_.size(), 30));
    } else if (change == 1) {
      for (auto count = 1 + random_() % 3; count > 0 && members_.size() > down_nodes_.size() + 1; --count) {
        const NodeId node = draw_element(members_);
        members_.erase(node);
        down_nodes_.erase(node);
        add_event(Kind::kLeave, node);
      }
    } else if (down_nodes_.empty()) {
      down_nodes_ = draw_element(list_tolerated_losses(members_, zone_count_));
      for (const NodeId node : down_nodes_) add_event(Kind::kSuspend, node);
    } else {
      for (const NodeId node : std::exchange(down_nodes_, {})) add_event(Kind::kJoin, node);
    }
    commit_version();
  }

  /// The pairs of a segment and a loss that it does not survive, although a running node does.
  unsigned count_violations() const {
    std::vector<std::vector<FragmentHolders>> locations(segments_.size());
    std::ranges::transform(segments_, locations.begin(),
                           std::bind_front(locate_fragments, std::cref(*placement_)));
    unsigned count = 0;
    for (const std::set<NodeId>& lost_nodes : list_tolerated_losses(members_, zone_count_)) {
      std::vector<char> is_running(next_node_);
      for (const NodeId node : members_)
        is_running[node] = lost_nodes.contains(node) || down_nodes_.contains(node) ? 0 : 1;
      if (std::ranges::count(is_running, 1) == 0) continue;
      const auto get_state = [&](const FragmentHolders& fragment) {
        return is_running[fragment.holders.back()];
      };
      for (std::size_t index = 0; index < segments_.size(); ++index) {
        if (std::ranges::count(locations[index], 1, get_state) < get_locator(segments_[index]).data_count)
          ++count;
      }
    }
    return count;
  }

  bool agrees_with_full_replay() const {
    const PlacementLog replayed(encoded_);
    for (std::uint32_t version = 1; version <= replayed.get_version(); ++version) {
      if (replayed.get_stripes(version) != placement_->get_stripes(version)) return false;
    }
    return true;
  }

 private:
  template <typename Range>
  typename Range::value_type draw_element(const Range& range) {
    return *std::next(range.begin(), random_() % range.size());
  }

  void add_event(Kind kind, NodeId node) { events_.push_back({0, kind, node, {node % zone_count_, node}}); }

  void add_nodes(unsigned count) {
    for (; count > 0; --count, ++next_node_) {
      members_.insert(next_node_);
      add_event(Kind::kJoin, next_node_);
    }
  }

  void commit_version() {
    encoded_ = placement_->encode_extended(std::exchange(events_, {}));
    const auto earlier = std::exchange(placement_, std::make_unique<PlacementLog>(encoded_));
    placement_->reuse_stripes(*earlier);
    for (std::uint64_t index = 0; index < 6; ++index) {
      const std::uint64_t size = index % 2 == 0 ? 4 << 20 : random_() % 40'000;
      segments_.push_back(plan_write(*placement_, {random_(), size, Retention::kResult, members_.size(),
                                                   [](NodeId) { return true; }})
                              .segment);
    }
  }

  std::mt19937 random_;
  const unsigned zone_count_;
  NodeId next_node_ = 0;
  std::set<NodeId> members_;
  std::set<NodeId> down_nodes_;
  std::vector<PlacementEvent> events_;
  std::string encoded_;
  std::unique_ptr<PlacementLog> placement_ = std::make_unique<PlacementLog>();
  std::vector<SegmentRef> segments_;
};

TEST(ToleranceTest, SegmentsSurviveEachToleratedLossAfterRandomChanges) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    RandomHistory history(seed, Kind::kAdoptLossModel);
    for (int step = 0; step < (seed % 20 < 2 ? 40 : 10); ++step) {
      history.apply_random_change();
      ASSERT_EQ(history.count_violations(), 0) << "seed " << seed << ", step " << step;
    }
    ASSERT_TRUE(history.agrees_with_full_replay()) << "seed " << seed;
  }
}

TEST(ToleranceTest, CheckerRejectsTheEarlierLayout) {
  for (const unsigned first_seed : {0, 1}) {  // Without and with zones.
    unsigned violation_count = 0;
    for (unsigned seed = first_seed; seed < 20; seed += 2) {
      RandomHistory history(seed, Kind::kSpreadByPosition);
      for (int step = 0; step < 5; ++step) history.apply_random_change();
      violation_count += history.count_violations();
    }
    EXPECT_GT(violation_count, 0);
  }
}

}  // namespace
}  // namespace dfamin::storage
