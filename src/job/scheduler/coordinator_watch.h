#pragma once

#include "job/node_context.h"

namespace dfamin {

/// On a few nodes, pings the coordinator and marks it as down once its connections are refused. A killed
/// coordinator then costs a fraction of a second instead of its lease, which lasts up to 20 s.
class CoordinatorWatch {
 public:
  explicit CoordinatorWatch(const NodeContext& node) : node_(node) {}

  /// Does not wait for the coordinator. Call it about ten times a second.
  void check_coordinator(const ClusterView& view);

 private:
  struct DeposedNode {
    NodeInfo node;  ///< At that time.
    Clock::time_point hold_off_deadline;
  };

  /// Whether the process of a coordinator that this node has recently deposed has registered again.
  bool has_deposed_live_node(const ClusterView& view) const;

  NodeContext node_;
  Coordinator coordinator_;  ///< Whom `reply_` and `refusal_count_` concern.
  std::future<Bytes> reply_;
  Clock::time_point ping_time_;
  int refusal_count_ = 0;
  std::map<NodeId, DeposedNode> deposed_nodes_;
};

}  // namespace dfamin
