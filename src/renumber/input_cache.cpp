#include "renumber/input_cache.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

SharedBytes InputCache::find_range(const SegmentRange& range) const {
  if (const auto piece = pieces_.find(std::bit_cast<Key>(range)); piece != pieces_.end())
    return piece->second.is_intact() ? piece->second.encoded : SharedBytes();
  const auto segment = written_segments_.find(range.segment.locator);
  if (segment == written_segments_.end()) return {};
  const auto& [owner, bytes] = segment->second;
  if (range.offset > bytes.size() || range.size > bytes.size() - range.offset) return {};
  return {owner, bytes.subspan(range.offset, range.size)};
}

bool InputCache::reserve_bytes(std::uint64_t size) {
  if (size > free_bytes_) return false;
  free_bytes_ -= size;
  return true;
}

std::vector<SharedBytes> InputCache::read_ranges(std::span<const SegmentRange> ranges) {
  std::unique_lock lock(mutex_);
  std::vector<SharedBytes> contents;
  std::vector<SegmentRange> missing_ranges;
  std::vector<std::size_t> missing_indexes;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (contents.emplace_back(find_range(ranges[index])).owner) continue;
    missing_ranges.push_back(ranges[index]);
    missing_indexes.push_back(index);
  }
  lock.unlock();
  std::vector<SharedBytes> stored = store_.read_ranges(missing_ranges);
  lock.lock();
  for (auto index = missing_indexes.begin(); SharedBytes & content : stored) {
    if (caches_reads_ && reserve_bytes(content.bytes.size()))
      pieces_.insert_or_assign(std::bit_cast<Key>(ranges[*index]), LoadedPiece({.encoded = content}));
    contents[*index++] = std::move(content);
  }
  return contents;
}

std::future<SegmentRef> InputCache::put_cached_segment(Bytes content) {
  std::unique_lock lock(mutex_);
  const bool is_cached = reserve_bytes(content.size());
  lock.unlock();
  if (!is_cached) return put_segment(std::move(content), Retention::kScratch);
  SharedBytes copy = share_bytes(content);
  return std::async(
      std::launch::deferred,
      [this, copy = std::move(copy), write = put_segment(std::move(content), Retention::kScratch)]() mutable {
        const SegmentRef segment = write.get();
        const std::scoped_lock insertion_lock(mutex_);
        written_segments_.emplace(segment.locator, std::move(copy));
        return segment;
      });
}

void InputCache::set_caches_reads(bool caches_reads) {
  const std::scoped_lock lock(mutex_);
  caches_reads_ = caches_reads;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
