#include "verify/caching_store.h"

namespace dfamin::verify {

std::vector<SharedBytes> CachingStore::read_ranges(std::span<const SegmentRange> ranges) {
  std::vector<SharedBytes> results(ranges.size());
  std::vector<SegmentRange> missing_ranges;
  std::vector<std::size_t> missing_indexes;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (const auto entry = cache_.find(make_key(ranges[index])); entry != cache_.end()) {
      results[index] = entry->second;
    } else {
      missing_ranges.push_back(ranges[index]);
      missing_indexes.push_back(index);
    }
  }
  auto index = missing_indexes.begin();
  for (SharedBytes& result : inner_.read_ranges(missing_ranges)) {
    if (result.bytes.size() <= free_bytes_) cache_.emplace(make_key(ranges[*index]), result);
    // Results may share their memory, so keeping one from a later read could retain all of that read.
    free_bytes_ -= std::min(free_bytes_, result.bytes.size());
    results[*index++] = std::move(result);
  }
  return results;
}

}  // namespace dfamin::verify
