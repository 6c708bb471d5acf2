#include "engine/certificate_cache.h"

namespace dfamin {

bool CertificateCache::reserve_bytes(std::uint64_t size) {
  const std::scoped_lock lock(mutex_);
  if (size > free_bytes_) return false;
  free_bytes_ -= size;
  return true;
}

std::future<SegmentRef> CertificateCache::put_segment(Bytes content, Retention retention) {
  if (!reserve_bytes(content.size())) return store_.put_segment(std::move(content), retention);
  SharedBytes copy = share_bytes(content);
  auto write = store_.put_segment(std::move(content), retention);
  return std::async(std::launch::deferred,
                    [this, copy = std::move(copy), write = std::move(write)]() mutable {
                      const SegmentRef segment = write.get();
                      const std::scoped_lock lock(mutex_);
                      copies_.emplace(segment.locator, std::move(copy));
                      return segment;
                    });
}

SharedBytes CertificateCache::read_copy(const SegmentRange& range) {
  const std::scoped_lock lock(mutex_);
  const auto entry = copies_.find(range.segment.locator);
  if (entry == copies_.end()) return {};
  const auto [owner, bytes] = entry->second;
  if (range.offset > bytes.size() || range.size > bytes.size() - range.offset) return {};
  if (range.offset + range.size == bytes.size()) copies_.erase(entry);
  return {owner, bytes.subspan(range.offset, range.size)};
}

std::vector<SharedBytes> CertificateCache::read_ranges(std::span<const SegmentRange> ranges) {
  std::vector<SharedBytes> contents;
  std::vector<SegmentRange> missing_ranges;
  for (const SegmentRange& range : ranges) {
    if (!contents.emplace_back(read_copy(range)).owner) missing_ranges.push_back(range);
  }
  std::vector<SharedBytes> stored = store_.read_ranges(missing_ranges);
  for (auto next = stored.begin(); SharedBytes & content : contents) {
    if (!content.owner) content = std::move(*next++);
  }
  return contents;
}

}  // namespace dfamin
