#pragma once

#include "refine/closure/region_index.h"
#include "refine/sweep/sweep_graph.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective: two exchanges. Adds the units to `index`. `regions` has the region of each local state, or
/// kNoRegion.
void build_units(const SweepGraph& graph, Buffer<RegionId> regions, RegionIndex& index);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
