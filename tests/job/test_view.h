#pragma once

#include "job/scheduler/planning.h"

namespace dfamin {

inline constexpr std::uint64_t kGibibyte = 1 << 30;

/// Healthy nodes of 2 threads and 8 GiB. Node 0 is the coordinator, and the first three are voters.
inline ClusterView make_view(NodeId node_count) {
  ClusterView view{.coordinator = Coordinator{}};
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    view.nodes[node_id] = {
        .thread_count = 2, .memory_limit_bytes = 8 * kGibibyte, .alive = true, .voter = node_id < 3};
  }
  return view;
}

/// Returns an empty plan if there is none.
inline EpochPlan plan_on_healthy_nodes(const JobSpecification& job, const ClusterView& view,
                                       const EpochPlan& previous = {}) {
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  return plan_epoch({.specification = job, .plan = previous}, view, {node_ids.begin(), node_ids.end()})
      .value_or(EpochPlan{});
}

}  // namespace dfamin
