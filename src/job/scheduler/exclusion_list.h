#pragma once

#include <map>
#include <set>

#include "job/scheduler/fault_detector.h"

namespace dfamin {

/// The nodes that the coordinator leaves out of new epochs although they hold their leases. An exclusion
/// doubles in length each time it recurs, so a flapping node causes few recoveries. Times are in seconds.
class ExclusionList {
 public:
  /// All faults of a node in one `epoch` count as one. That is 0 for a fault outside an epoch.
  void exclude_node(NodeId node_id, std::uint64_t incarnation, FaultKind kind, double now,
                    Revision epoch = 0);

  /// Returns the healthy nodes that are not excluded. A restart ends an exclusion, except a recurring one.
  std::set<NodeId> select_eligible_nodes(const ClusterView& view, double now) const;

  /// Whether this process of the node was excluded as slow, and that fault is not yet forgotten. Only work
  /// could show that it has recovered, so no job restarts to gain it.
  bool was_slow(const ClusterView& view, NodeId node_id, double now) const;

  /// Ends all exclusions except recurring ones. Their faults still count if they recur.
  void clear_exclusions(double now);

  /// Whether most other healthy nodes, and at least two, are excluded as unreachable. Then the coordinator is
  /// probably the one that is cut off.
  bool is_majority_unreachable(const ClusterView& view, double now) const;

 private:
  struct Exclusion {
    FaultKind kind = FaultKind::kLost;
    std::uint64_t incarnation = 0;
    int fault_count = 0;
    double end_time = 0;
    Revision epoch = 0;
  };

  const Exclusion* find_exclusion(const ClusterView& view, NodeId node_id, double now) const;

  std::map<NodeId, Exclusion> exclusions_;
};

}  // namespace dfamin
