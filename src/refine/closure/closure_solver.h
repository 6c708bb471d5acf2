#pragma once

#include "refine/bitmap.h"
#include "refine/closure/region_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What the regions have been told about singletons. It only saves messages.
struct KnownSingletons {
  explicit KnownSingletons(const RegionIndex& index)
      : states(index.shard.local_state_count), nodes(index.layout.get_unit_count()) {}

  Bitmap states;                             ///< By LocalIndex.
  std::vector<std::optional<Bitmap>> nodes;  ///< By unit and node, once the unit has had a packet.
};

/// See Regions::solve_closure.
Bitmap solve_equation(const RegionIndex& index, KnownSingletons& known_singletons,
                      std::span<ClosureValue> values, const Bitmap& singletons);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
