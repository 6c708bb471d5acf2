#pragma once

#include <cstdint>

namespace dfamin {

/// The limits of closure/regions.h. Tests lower them. Those up to `max_region_edge_count` change the block
/// numbering.
struct RegionOptions {
  /// A state with at most this many distinct predecessors is cold. At most 16.
  std::uint32_t max_predecessor_count = 16;
  /// A state with more distinct cold targets is a fork: its children in the forest become roots.
  std::uint32_t max_cold_target_count = 8;
  /// Consecutive trees are joined into regions of about this many edges.
  std::uint32_t region_edge_count = 1U << 16;
  /// A tree of more edges is cut between levels, and a level of more edges belongs to no region.
  std::uint32_t max_region_edge_count = 1U << 20;
  /// A slice has at least 2 to this power states.
  std::uint32_t min_slice_bits = 17;
  /// However short its memory is, a rank buffers this many bytes of messages.
  std::uint32_t min_buffer_bytes = 4U << 20;
};

}  // namespace dfamin
