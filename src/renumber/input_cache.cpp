#include "renumber/input_cache.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

std::vector<SharedBytes> InputCache::read_ranges(std::span<const SegmentRange> ranges) {
  const std::scoped_lock lock(mutex_);
  std::vector<SharedBytes> contents(ranges.size());
  std::vector<SegmentRange> missing_ranges;
  std::vector<std::size_t> missing_indexes;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const auto cached = pieces_.find(std::bit_cast<Key>(ranges[index]));
    if (cached != pieces_.end() && cached->second.is_intact()) {
      contents[index] = cached->second.encoded;
    } else {
      missing_ranges.push_back(ranges[index]);
      missing_indexes.push_back(index);
    }
  }
  for (auto index = missing_indexes.begin(); SharedBytes & content : store_.read_ranges(missing_ranges)) {
    if (content.bytes.size() <= free_bytes_) {
      free_bytes_ -= content.bytes.size();
      pieces_.insert_or_assign(std::bit_cast<Key>(ranges[*index]), LoadedPiece({.encoded = content}));
    }
    contents[*index++] = std::move(content);
  }
  return contents;
}

void InputCache::freeze_content() {
  const std::scoped_lock lock(mutex_);
  free_bytes_ = 0;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
