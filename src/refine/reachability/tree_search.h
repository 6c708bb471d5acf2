#pragma once

#include "refine/closure/regions.h"
#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct TreeSearchResult {
  /// By LocalIndex, and fit for the constructor of DepthSearch. Nothing if a depth has overflowed.
  std::optional<Buffer<SearchDepth>> depths;
  bool is_finished = false;  ///< Whether the states without a depth are unreachable.
};

/// Collective. Searches the graph whose nodes are the trees of `forest`, in a bounded number of sweeps and
/// exchanges.
TreeSearchResult search_trees(const RefineContext& context, const SweepGraph& graph, SpanningForest forest);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
