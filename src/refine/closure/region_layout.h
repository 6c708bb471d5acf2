// Where the parts of the region index are.
//
// A rank works on one *unit* at a time: a region, or a *slice*, which is a range of its own states. A region
// has a *node* for each member, and an *outer* node for each other state with a transition into a member. The
// nodes of one region that come from one slice are a *run*. Both units list a run in the same order, so a
// message addresses a node by its position in the run.
#pragma once

#include "refine/closure/region_cuts.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Numbers the slices of all ranks.
using SliceId = std::uint32_t;

struct UnitAddress {
  Rank rank;
  std::uint32_t unit;  ///< Among the units of `rank`: its slices, and then its regions.
};

class RegionLayout {
 public:
  /// Gives each region to the rank with the least weight for its share so far. `region_weights` is equal on
  /// all ranks.
  RegionLayout(const Shard& shard, std::span<const std::uint32_t> region_weights,
               const RegionOptions& options);

  RegionId get_region_count() const { return narrow_cast(region_addresses_.size()); }
  UnitAddress locate_region(RegionId region) const { return region_addresses_[region]; }
  /// The regions of this rank, in the order of their units.
  std::span<const RegionId> get_local_regions() const { return local_regions_; }

  /// Equal on all ranks, so the last slices of a rank may be empty.
  std::uint32_t get_slices_per_rank() const { return 1U << unit_bits_; }
  SliceId get_slice_count() const { return shard_.rank_count << unit_bits_; }
  SliceId get_local_slice(std::uint32_t unit) const { return shard_.rank << unit_bits_ | unit; }
  SliceId find_slice(StateId state) const {
    const StateLocation location = shard_.placement.locate_state(state);
    return location.rank << unit_bits_ | location.index >> slice_bits_;
  }
  UnitAddress locate_slice(SliceId slice) const {
    return {slice >> unit_bits_, slice % get_slices_per_rank()};
  }
  std::span<const Chunk> get_chunks(std::uint32_t slice_unit) const;

  std::uint32_t get_unit_count() const { return get_slices_per_rank() + narrow_cast(local_regions_.size()); }

 private:
  const Shard& shard_;
  unsigned slice_bits_;
  unsigned unit_bits_;
  Buffer<UnitAddress> region_addresses_;
  Buffer<RegionId> local_regions_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
