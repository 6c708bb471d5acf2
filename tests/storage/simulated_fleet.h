// Machines that fail, return and are replaced, under the real rules of retirement and placement.
#pragma once

#include <memory>
#include <random>

#include "cluster/membership/cluster_view.h"
#include "storage/locator.h"

namespace dfamin::storage {

/// Tracks which disk has which fragment. Repair and the freeing of moved fragments take one step of time.
class SimulatedFleet {
 public:
  static constexpr std::chrono::seconds kStep{5};
  static constexpr std::chrono::seconds kReplacementDelay{20};

  struct ReadableFragments {
    unsigned data_count = 0;
    std::vector<NodeId> holders;  ///< One for each distinct fragment.
  };

  /// Node `i` is in zone `i % zone_count`.
  SimulatedFleet(unsigned node_count, unsigned zone_count, unsigned seed)
      : SimulatedFleet(
            node_count, [=](NodeId node) { return node % zone_count; }, seed, kCurrentLayout) {}
  /// With StripeLayout::kByMargin, it behaves like release 0.5.0 until upgrade_release.
  SimulatedFleet(unsigned node_count, std::function<unsigned(NodeId)> get_zone, unsigned seed,
                 StripeLayout layout);

  void upgrade_release() { layout_ = kCurrentLayout; }

  NodeId add_node();
  void stop_node(NodeId node);
  void start_node(NodeId node);
  /// Stops the node, and erases its disk.
  void destroy_node(NodeId node);
  /// Returns once the node is drained, and destroys it.
  void remove_node(NodeId node);
  /// Writes a large and a small segment to each stripe that has a quorum, and returns their plans. The writer
  /// also avoids the `slow_nodes`.
  std::vector<WritePlan> write_segments(const std::set<NodeId>& slow_nodes = {});
  void advance_time(std::chrono::seconds duration);

  std::set<NodeId> list_members() const;
  std::set<NodeId> list_running_nodes() const;
  const PlacementLog& get_placement() const { return *placement_; }
  const std::string& get_encoded_placement() const { return encoded_; }
  /// For each segment, the fragments that a read finds on the running nodes, without the released ones.
  std::vector<ReadableFragments> list_readable_fragments() const;
  /// The segments that cannot be read from the running nodes other than `lost_nodes`.
  unsigned count_unreadable_segments(const std::set<NodeId>& lost_nodes = {}) const;
  /// The segments that would be unreadable without the minority of the members that has most of their
  /// fragments.
  unsigned count_segments_that_a_minority_destroys() const;
  /// The most fragments of one coded segment on one node.
  unsigned get_max_fragments_per_node() const;
  std::map<NodeId, std::uint64_t> get_stored_bytes() const;

  const std::function<unsigned(NodeId)> get_zone;
  std::set<NodeId> full_nodes;     ///< They answer that they have no space.
  bool delays_retirement = false;  ///< A node that stays down is only suspended.
  std::mt19937 random;

 private:
  struct Segment {
    SegmentRef reference;
    std::set<std::pair<NodeId, unsigned>> fragments;  ///< The nodes and fragment indexes.
  };

  void retire_nodes();
  void update_placement();
  void repair_segment(Segment& segment) const;
  ReadableFragments find_readable_fragments(const Segment& segment,
                                            std::span<const FragmentHolders> locations,
                                            const std::set<NodeId>& lost_nodes) const;
  bool is_readable(const Segment& segment, const std::set<NodeId>& lost_nodes) const;

  StripeLayout layout_;
  std::chrono::seconds time_{};
  ClusterView view_;
  std::map<NodeId, std::chrono::seconds> start_times_;  ///< Of the added nodes.
  std::map<NodeId, std::chrono::seconds> stop_times_;
  std::string encoded_;
  std::unique_ptr<PlacementLog> placement_ = std::make_unique<PlacementLog>();
  std::vector<Segment> segments_;
  bool needs_repair_ = false;
};

}  // namespace dfamin::storage
