// Cuts the forest of the cold states into regions.
//
// A region is a range of (root, depth) pairs. Trees with neighboring roots have neighboring states on each
// level of a breadth-first numbering, so the members of a region come in long runs, which compress well. The
// cuts follow from a sample of the edges that depends on the states' numbers alone.
#pragma once

#include "base/sort.h"
#include "refine/closure/region_options.h"
#include "refine/paths/forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

using RegionId = std::uint32_t;
inline constexpr RegionId kNoRegion = UINT32_MAX;

class RegionCuts {
 public:
  /// Collective: a gather and a broadcast. The arrays are by LocalIndex; see ColdStates::edge_counts.
  RegionCuts(const Shard& shard, std::span<const TreePosition> positions,
             std::span<const std::uint8_t> edge_counts, const RegionOptions& options);

  /// Returns the region of each state, or kNoRegion.
  Buffer<RegionId> find_regions(std::span<const TreePosition> positions,
                                std::span<const std::uint8_t> edge_counts) const;

  /// Returns the number of samples in each region, or 0 if it is too large and gets no states.
  std::span<const std::uint32_t> get_weights() const { return weights_; }

  using Key = SortKey<StateId, StateCount>;

 private:
  Buffer<Key> first_keys_;  ///< By region. Ascending from (0, 0).
  Buffer<std::uint32_t> weights_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
