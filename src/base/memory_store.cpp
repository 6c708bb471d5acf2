#include "base/memory_store.h"

#include <fmt/core.h>

namespace dfamin {

std::future<SegmentRef> MemoryStore::put_segment(Bytes content, Retention /*retention*/) {
  content.shrink_to_fit();
  std::promise<SegmentRef> promise;
  const std::scoped_lock lock(mutex_);
  promise.set_value({.locator = {segments_.size()}, .size = content.size()});
  segments_.push_back(share_bytes(std::move(content)));
  return promise.get_future();
}

std::vector<SharedBytes> MemoryStore::read_ranges(std::span<const SegmentRange> ranges) {
  std::vector<SharedBytes> views;
  views.reserve(ranges.size());
  const std::scoped_lock lock(mutex_);
  for (const SegmentRange& range : ranges) {
    const std::uint64_t index = range.segment.locator[0];
    if (index >= segments_.size() || range.offset > segments_[index].bytes.size() ||
        range.size > segments_[index].bytes.size() - range.offset) {
      throw CorruptDataError(
          fmt::format("segment {} has no range of {} bytes at offset {}", index, range.size, range.offset));
    }
    views.push_back({segments_[index].owner, segments_[index].bytes.subspan(range.offset, range.size)});
  }
  return views;
}

}  // namespace dfamin
