#pragma once

#include "refine/search/depth_search.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A *bin* is a set of groups whose replicas fit the memory of its rank together.
struct StateGroupBins {
  static constexpr std::uint32_t kNoBin = UINT32_MAX;

  Buffer<std::uint32_t>
      state_bins;  ///< By LocalIndex. kNoBin for an expanded state, and for some unreachable ones.
  Buffer<Rank> bin_ranks;
  bool fit_at_once = true;  ///< No rank has several bins.
};

/// Collective. Groups the states that are not expanded into groups that few edges leave, and those into
/// bins. The frontier is included so that all groups start in the same step.
StateGroupBins assign_groups_to_ranks(const RefineContext& context, const DepthSearch& search);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
