// A fragment as it is sent and stored: a header, one checksum per block of the payload, and the payload.
//
// The writer computes the checksums. Each is seeded with the fragment's identity and the block's index, so
// the intact bytes of another job, segment, fragment or offset fail it too.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "storage/locator.h"
#include "storage/storage_service.h"

namespace dfamin::storage {

inline constexpr std::uint64_t kBlockSize = 4096;
inline constexpr std::uint64_t kChecksumSize = 8;
inline constexpr std::uint64_t kRecordHeaderSize = 64;

struct FragmentId {
  std::uint64_t job_id = 0;
  SegmentRef segment;
  std::uint64_t index = 0;  ///< In a wide copy, the upper half is the number of data fragments of its code.

  /// 0 for a fragment of the segment's stripe.
  unsigned get_wide_data_count() const { return index >> 32; }
  /// Returns the fragment of `node` in the wide copy of the same segment that has `data_count`.
  FragmentId make_wide_id(unsigned data_count, NodeId node) const {
    return {job_id, segment, std::uint64_t{data_count} << 32 | node};
  }
  SegmentGroup get_group() const {
    return {job_id, get_locator(segment).retention, get_save_number(segment), get_wide_data_count() > 0};
  }
  bool operator==(const FragmentId&) const = default;
  bool operator<(const FragmentId& other) const {
    return std::tie(job_id, segment.locator, segment.size, index) <
           std::tie(other.job_id, other.segment.locator, other.segment.size, other.index);
  }
};

struct FragmentRange {
  FragmentId fragment;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

/// Throws CorruptDataError unless `size` bytes at `offset` lie within `total_size` bytes.
void validate_range(std::uint64_t offset, std::uint64_t size, std::uint64_t total_size);

constexpr std::uint64_t count_blocks(std::uint64_t size) { return (size + kBlockSize - 1) / kBlockSize; }
std::uint64_t get_fragment_size(const FragmentId& fragment);
std::uint64_t get_payload_offset(const FragmentId& fragment);
std::uint64_t get_record_size(const FragmentId& fragment);
// Of each fragment in the stripe of `segment`.
inline std::uint64_t get_payload_offset(const SegmentRef& segment) {
  return get_payload_offset(FragmentId{.segment = segment});
}
inline std::uint64_t get_record_size(const SegmentRef& segment) {
  return get_record_size(FragmentId{.segment = segment});
}

/// Requires that `payload` has the size of the fragment.
Bytes make_record(const FragmentId& fragment, ByteSpan payload);

/// Returns the records of `fragments`, which are of one segment with `content` and have one code.
std::vector<Bytes> encode_fragments(std::span<const FragmentId> fragments, ByteSpan content);

/// Returns the records of all fragments that the locator of `segment` counts.
std::vector<Bytes> encode_segment(std::uint64_t job_id, const SegmentRef& segment, ByteSpan content);

/// Returns nothing unless `bytes` starts with an intact header of a known version.
std::optional<FragmentId> parse_record_header(ByteSpan bytes);
/// Returns the version of the header at the start of `bytes` if it is a newer one, or else 0. No checksum
/// covers the version.
std::uint8_t parse_newer_version(ByteSpan bytes);
/// Names `version` and the version of this program.
std::string describe_newer_version(std::uint8_t version);

/// Checks consecutive blocks of a payload, the first of which has the index `first_block`.
bool verify_blocks(const FragmentId& fragment, std::uint64_t first_block, ByteSpan blocks,
                   ByteSpan checksums);

}  // namespace dfamin::storage
