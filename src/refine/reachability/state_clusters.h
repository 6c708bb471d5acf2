#pragma once

#include "refine/search/depth_search.h"

namespace dfamin {

/// A *bin* is a set of clusters whose replicas fit the memory of its rank together.
struct ClusterBins {
  static constexpr std::uint32_t kNoBin = kNoState;

  Buffer<std::uint32_t>
      state_bins;  ///< By LocalIndex. kNoBin for an expanded state, and for some unreachable ones.
  Buffer<Rank> bin_ranks;
  bool fit_at_once = true;  ///< No rank has several bins.
};

/// Collective. Groups the states that are not expanded into clusters that few edges leave, and those into
/// bins. The frontier is included so that all clusters start in the same step.
ClusterBins assign_clusters_to_ranks(const RefineContext& context, const DepthSearch& search);

}  // namespace dfamin
