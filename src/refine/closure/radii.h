#pragma once

#include "refine/closure/region_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// How often a value may continue in another region.
inline constexpr unsigned kMaxHopCount = 2;

/// Collective: at most 2 * kMaxHopCount + 1 exchanges. Returns the radius of each local state.
Buffer<Radius> compute_radii(const RegionIndex& index);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
