#include "storage/fragment_reader.h"

namespace dfamin::storage {
namespace {

/// Appends the slices of `size` bytes at `offset` in the concatenation of all fragments of `segment`.
void split_range(std::uint64_t job_id, const SegmentRef& segment, std::uint64_t offset, std::uint64_t size,
                 std::vector<FragmentRange>& slices) {
  const std::uint64_t fragment_size = get_fragment_size(segment);
  for (const std::uint64_t end = offset + size; offset < end; offset += slices.back().size) {
    const std::uint64_t fragment_offset = offset % fragment_size;
    slices.push_back({.fragment = {job_id, segment, offset / fragment_size},
                      .offset = fragment_offset,
                      .size = std::min({end - offset, fragment_size - fragment_offset, kReadBatchSize})});
  }
}

SharedBytes join_slices(std::span<SharedBytes> slices, std::uint64_t size) {
  if (slices.size() == 1) return std::move(slices.front());
  Bytes joined;
  joined.reserve(size);
  for (SharedBytes& slice : slices) joined.append(std::exchange(slice, {}).bytes);
  return share_bytes(std::move(joined));
}

}  // namespace

std::vector<SharedBytes> FragmentReader::read_ranges(Session& session, std::uint64_t job_id,
                                                     std::span<const SegmentRange> ranges) {
  std::vector<FragmentRange> slices;
  std::vector<std::size_t> slice_offsets = {0};
  for (const SegmentRange& range : ranges) {
    validate_range(range.offset, range.size, range.segment.size);
    split_range(job_id, range.segment, range.offset, range.size, slices);
    slice_offsets.push_back(slices.size());
  }
  std::vector<SharedBytes> contents = read_fragment_ranges(context_, session, slices, ReadMode::kPersistent);
  std::vector<SharedBytes> results(ranges.size());
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const std::span range_slices(contents.begin() + slice_offsets[index],
                                 contents.begin() + slice_offsets[index + 1]);
    results[index] = join_slices(range_slices, ranges[index].size);
  }
  return results;
}

SharedBytes FragmentReader::recover_fragment(Session& session, const FragmentId& fragment) {
  const std::uint64_t size = get_fragment_size(fragment.segment);
  std::vector<FragmentRange> slices;
  split_range(fragment.job_id, fragment.segment, fragment.index * size, size, slices);
  std::vector<SharedBytes> contents = read_fragment_ranges(context_, session, slices, ReadMode::kSinglePass);
  return join_slices(contents, size);
}

}  // namespace dfamin::storage
