#include "job/records/checkpoint_store.h"

#include "base/format_version.h"
#include "base/hash.h"
#include "base/trailing_bytes.h"

// A segment is the version, an array with a SegmentRange per slice, and the new slices. The range of a new
// slice has an empty SegmentRef.

namespace dfamin {
namespace {

constexpr FormatVersion kSliceTableFormat{"slice table", 1};
constexpr std::size_t kMinSliceSize = 4 << 10;
constexpr unsigned kBoundaryBits = 13;  ///< A slice exceeds the minimum by 2^kBoundaryBits bytes on average.

/// Cuts after the bytes at which a Gear hash of the last 64 bytes has kBoundaryBits leading zeros.
std::vector<std::string> split_into_slices(ByteSpan bytes) {
  std::vector<std::string> slices;
  std::uint64_t hash = 0;
  std::size_t begin = 0;
  for (std::size_t end = 1; end <= bytes.size(); ++end) {
    hash = (hash << 1) + mix_bits(std::to_integer<std::uint64_t>(bytes[end - 1]));
    if (end == bytes.size() || (hash >> (64 - kBoundaryBits) == 0 && end - begin >= kMinSliceSize)) {
      slices.emplace_back(view_as_text(bytes.subspan(begin, end - begin)));
      begin = end;
    }
  }
  return slices;
}

bool is_new_slice(const SegmentRange& range) { return range.segment.size == 0; }

}  // namespace

SegmentRef SliceWriter::write_slices(ByteSpan content) {
  std::vector<std::string> slices = split_into_slices(content);
  std::vector<SegmentRange> ranges;
  Bytes new_slices;
  for (const std::string& slice : slices) {
    if (const auto stored = stored_slices_.find(slice); stored != stored_slices_.end()) {
      ranges.push_back(stored->second);
    } else {
      ranges.push_back({.offset = new_slices.size(), .size = slice.size()});
      new_slices.append(view_as_bytes(slice));
    }
  }
  ByteWriter writer;
  writer.write_value(kSliceTableFormat.current);
  writer.write_array(ranges);
  writer.write_bytes(new_slices);
  const SegmentRef segment = store_.put_segment(writer.take_bytes(), retention_).get();

  stored_slices_.clear();
  for (std::size_t index = 0; index < slices.size(); ++index) {
    SegmentRange range = ranges[index];
    if (is_new_slice(range)) range = {segment, segment.size - new_slices.size() + range.offset, range.size};
    stored_slices_.emplace(std::move(slices[index]), range);
  }
  return segment;
}

Bytes read_slices(SegmentStore& store, const SegmentRef& segment, std::vector<SegmentRef>* read_segments) {
  const SharedBytes content = store.read_ranges(std::array{SegmentRange{segment, 0, segment.size}})[0];
  ByteReader reader(content.bytes);
  kSliceTableFormat.require_readable(reader.read_value<std::uint32_t>());
  const auto ranges = reader.read_array<std::vector<SegmentRange>>();
  std::vector<SegmentRange> old_ranges = ranges;
  std::erase_if(old_ranges, is_new_slice);
  const std::vector<SharedBytes> old_slices = store.read_ranges(old_ranges);
  if (read_segments != nullptr) {
    read_segments->push_back(segment);
    std::ranges::transform(old_ranges, std::back_inserter(*read_segments), &SegmentRange::segment);
  }

  Bytes encoded;
  auto old_slice = old_slices.begin();
  for (const SegmentRange& range : ranges) {
    encoded.append(is_new_slice(range) ? reader.read_bytes(range.size) : (old_slice++)->bytes);
  }
  reject_trailing_bytes(reader, kSliceTableFormat.name);
  return encoded;
}

}  // namespace dfamin
