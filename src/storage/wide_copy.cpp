#include "storage/wide_copy.h"

#include <algorithm>

namespace dfamin::storage {
namespace {

/// The remainder up to a majority lets a twentieth of the members lack their fragments, or a tenth leave.
constexpr std::size_t kDataPercent = 45;
/// Smaller fragments would save little beside the header of their record.
constexpr std::uint64_t kMinFragmentSize = 128;

}  // namespace

bool may_have_wide_copies(const PlacementLog& placement) {
  std::set<NodeId> nodes;
  return std::ranges::any_of(placement.get_events(), [&](const PlacementEvent& event) {
    nodes.insert(event.node);
    return needs_wide_copies(nodes.size());
  });
}

bool may_have_wide_copy(const SegmentRef& segment) {
  const Retention retention = get_locator(segment).retention;
  return retention == Retention::kInput || retention == Retention::kResult;
}

unsigned choose_wide_data_count(std::uint64_t segment_size, std::size_t member_count) {
  return std::clamp<std::uint64_t>(segment_size / kMinFragmentSize, 1,
                                   (member_count * kDataPercent + 99) / 100);
}

bool is_suitable_wide_code(unsigned data_count, std::uint64_t segment_size, std::size_t member_count) {
  return count_required_wide_holders(data_count, member_count) <= member_count &&
         4 * data_count >= 3 * choose_wide_data_count(segment_size, member_count);
}

std::uint64_t estimate_wide_bytes_per_node(std::uint64_t stored_bytes, std::size_t member_count) {
  if (!needs_wide_copies(member_count)) return 0;
  const std::uint64_t payload_bytes = stored_bytes / choose_wide_data_count(stored_bytes, member_count);
  return payload_bytes + payload_bytes / 32;  // Headers and checksums.
}

}  // namespace dfamin::storage
