// The disk space that a job takes on each node.
#pragma once

#include <cstdint>
#include <span>

namespace dfamin {

/// Returns the space that `stored_bytes` of segments may take on each node, if `usable_count` of `node_count`
/// nodes accept writes.
std::uint64_t get_fragment_bytes_per_node(std::uint64_t stored_bytes, std::size_t node_count,
                                          std::size_t usable_count);

/// Returns the nodes that remain after the largest tolerated loss.
std::size_t count_surviving_nodes(std::size_t node_count);

/// What a job writes once its input is stored.
struct DiskDemand {
  std::uint64_t stored_bytes = 0;   ///< Of segments.
  std::uint64_t scratch_bytes = 0;  ///< Of scratch files.
  /// Of segments that few jobs write. They may use the space that is set aside for an outage.
  std::uint64_t extra_stored_bytes = 0;
  /// The scratch files of such a job, if they exceed `scratch_bytes`.
  std::uint64_t max_scratch_bytes = 0;
  std::uint64_t copied_bytes = 0;  ///< Of segments that get a wide copy in a large cluster.
  /// No space is set aside for an outage that leaves fewer nodes.
  std::size_t min_node_count = 1;

  /// Assumes the largest tolerated outage within `min_node_count`, unless `usable_count` is lower still.
  std::uint64_t get_bytes_per_node(std::size_t node_count, std::size_t usable_count) const;

  /// `free_bytes` has an element for each healthy node. Writes bypass a minority of full disks, which then
  /// count toward the tolerated outage.
  bool fits_disks(std::size_t node_count, std::span<const std::uint64_t> free_bytes) const;
};

}  // namespace dfamin
