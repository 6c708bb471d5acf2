#include "job/scheduler/disk_capacity.h"

#include <algorithm>

#include "storage/locator.h"
#include "storage/loss_model.h"
#include "storage/wide_copy.h"

namespace dfamin {
namespace {

/// Small segments have codes of a lower rate, and a tenth of the disks may become unreachable.
constexpr double kMinExpansion = 2.5;
constexpr std::uint64_t kTypicalSegmentSize = 4 << 20;

/// Returns the mean ratio of the size of a segment's fragments to its own.
double compute_expansion(std::size_t node_count, std::size_t usable_count) {
  std::vector<storage::PlacementEvent> joins = {{.kind = storage::PlacementEvent::Kind::kAdoptMarginRule}};
  for (NodeId node_id = 0; node_id < node_count; ++node_id)
    joins.push_back({.version = 1, .node = node_id, .domains = {.host = node_id}});
  const storage::PlacementLog placement(storage::PlacementLog().encode_extended(joins));
  const auto is_usable = [&](NodeId node_id) { return node_id < usable_count; };
  const std::size_t stripe_count = placement.get_stripes(1).size();
  double sum = 0;
  for (std::uint64_t segment_id = 0; segment_id < stripe_count; ++segment_id) {
    const storage::WritePlan plan = storage::plan_write(placement, {.segment_id = segment_id,
                                                                    .size = kTypicalSegmentSize,
                                                                    .cluster_size = node_count,
                                                                    .is_usable = is_usable});
    sum += static_cast<double>(plan.usable_count) / storage::get_locator(plan.segment).data_count;
  }
  return sum / static_cast<double>(stripe_count);
}

}  // namespace

std::uint64_t get_fragment_bytes_per_node(std::uint64_t stored_bytes, std::size_t node_count,
                                          std::size_t usable_count) {
  const auto expand_bytes = [&](double expansion) {
    return static_cast<std::uint64_t>(expansion * static_cast<double>(stored_bytes));
  };
  // No node stores more than a whole copy.
  return std::max(std::min(expand_bytes(kMinExpansion) / node_count, stored_bytes),
                  expand_bytes(compute_expansion(node_count, usable_count)) / usable_count);
}

std::size_t count_surviving_nodes(std::size_t node_count) {
  return node_count - storage::count_tolerated_losses(node_count);
}

std::uint64_t DiskDemand::get_bytes_per_node(std::size_t node_count, std::size_t usable_count) const {
  usable_count = std::min(usable_count, std::max(count_surviving_nodes(node_count), min_node_count));
  const auto get_share_bytes = [&](std::uint64_t segment_bytes, std::uint64_t file_bytes,
                                   std::size_t writer_count) {
    return get_fragment_bytes_per_node(segment_bytes, node_count, writer_count) + file_bytes / writer_count;
  };
  return storage::estimate_wide_bytes_per_node(copied_bytes, node_count) +
         std::max(get_share_bytes(stored_bytes, scratch_bytes, usable_count),
                  get_share_bytes(stored_bytes + extra_stored_bytes,
                                  std::max(scratch_bytes, max_scratch_bytes), node_count));
}

bool DiskDemand::fits_disks(std::size_t node_count, std::span<const std::uint64_t> free_bytes) const {
  for (std::size_t usable_count = free_bytes.size();;) {
    const std::uint64_t share_bytes = get_bytes_per_node(node_count, usable_count);
    const std::size_t sufficient_count =
        std::ranges::count_if(free_bytes, [&](std::uint64_t bytes) { return bytes >= share_bytes; });
    if (sufficient_count >= usable_count) return true;
    if (2 * sufficient_count <= node_count) return false;
    usable_count = sufficient_count;
  }
}

}  // namespace dfamin
