#pragma once

#include "refine/search/depth_search.h"

namespace dfamin {

/// Collective. Groups the states that are not expanded into clusters that few edges leave, and assigns each
/// cluster to a rank. Returns that rank for each state by LocalIndex, or kNoRank if it is expanded or its
/// cluster is too large. The frontier is included so that all clusters start in the same step.
Buffer<Rank> assign_clusters_to_ranks(const RefineContext& context, const DepthSearch& search);

}  // namespace dfamin
