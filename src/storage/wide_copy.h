// A second copy of an irreplaceable segment, in one code over all members. Unlike a stripe, it survives any
// minority of a large cluster. See docs/design/wide-copies.md.
#pragma once

#include <string>
#include <vector>

#include "storage/fragment_record.h"

namespace dfamin::storage {

/// The segments of one probe or WideCopyRequest.
inline constexpr std::size_t kMaxWideBatchCount = 256;

/// The stripes of a smaller cluster survive any minority themselves.
constexpr bool needs_wide_copies(std::size_t member_count) { return member_count > kMaxStripeWidth; }
/// Whether a cluster with the history `placement` may have written any.
bool may_have_wide_copies(const PlacementLog& placement);
bool may_have_wide_copy(const SegmentRef& segment);

/// Returns the number of data fragments of a new copy.
unsigned choose_wide_data_count(std::uint64_t segment_size, std::size_t member_count);
/// Whether a copy with `data_count` survives any minority once all members have it, without wasting space.
bool is_suitable_wide_code(unsigned data_count, std::uint64_t segment_size, std::size_t member_count);
/// The members that must store their fragments, so that any minority leaves `data_count` of them.
constexpr std::size_t count_required_wide_holders(unsigned data_count, std::size_t member_count) {
  return data_count + (member_count - 1) / 2;
}

/// The space that the copies of `stored_bytes` of large segments take on each member.
std::uint64_t estimate_wide_bytes_per_node(std::uint64_t stored_bytes, std::size_t member_count);

/// Asks a node to complete the copies of `segments`, and to restore their stripes if those are unreadable.
struct WideCopyRequest {
  std::vector<NodeId> members;          ///< Sorted.
  std::vector<NodeId> healthy_members;  ///< Sorted.
  std::vector<FragmentId> segments;     ///< With index 0. Those of one job are adjacent.
};

/// From best to worst.
enum class WideCopyOutcome : std::uint8_t {
  kComplete,     ///< The stripe is readable, and the copy survives any minority or is not needed.
  kAwaitsNodes,  ///< Only members that are down lack their fragments.
  kIncomplete,   ///< A repetition of the request may do more.
};

struct WideCopyReply {
  std::vector<WideCopyOutcome> outcomes;  ///< For each segment of the request.
  std::string obstacle;                   ///< Of one that is incomplete.
};

}  // namespace dfamin::storage
