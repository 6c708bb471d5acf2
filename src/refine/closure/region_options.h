#pragma once

#include <cstdint>

namespace dfamin {

/// The limits of closure/regions.h. Tests lower them. All but the last two change the block numbering.
struct RegionOptions {
  /// A state with at most this many distinct predecessors is cold. At most 16.
  std::uint32_t max_predecessor_count = 16;
  /// A state with more distinct cold targets is a fork: its children in the forest become roots.
  std::uint32_t max_cold_target_count = 8;
  /// The levels of a tree that form one region.
  std::uint32_t band_depth = 4096;
  /// A region with more edges is dropped.
  std::uint32_t max_region_edge_count = 1U << 20;
  /// A rank cuts its regions into groups of about this many edges, and works on one group at a time.
  std::uint32_t group_edge_count = 1U << 18;
  /// If memory is short, a rank sends about this many records in one exchange.
  std::uint32_t min_slice_record_count = 1U << 20;
};

}  // namespace dfamin
