#pragma once

#include "refine/reachability/local_search.h"

namespace dfamin {

/// Collective. Groups the unvisited states into clusters that few edges leave, and gives each cluster a
/// *host* rank. Returns the host of each state by LocalIndex, or kNoRank if it is visited or its cluster is
/// too large.
Buffer<Rank> assign_cluster_hosts(const RefineContext& context, LocalSearch& search);

}  // namespace dfamin
