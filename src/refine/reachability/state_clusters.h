#pragma once

#include "refine/reachability/local_search.h"

namespace dfamin {

/// Collective. Groups the unvisited states into clusters that few edges leave, and assigns each cluster to a
/// rank. Returns that rank for each state by LocalIndex, or kNoRank if it is visited or its cluster is
/// too large.
Buffer<Rank> assign_clusters_to_ranks(const RefineContext& context, LocalSearch& search);

}  // namespace dfamin
