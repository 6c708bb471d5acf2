#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "base/segment_store.h"

namespace dfamin::verify {

/// Keeps the first `capacity` bytes that it reads from `inner`, for repeated sweeps over the same ranges.
/// Unlike other stores, it serves one read at a time.
class CachingStore : public SegmentStore {
 public:
  CachingStore(SegmentStore& inner, std::size_t capacity) : inner_(inner), free_bytes_(capacity) {}

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return inner_.put_segment(std::move(content), retention);
  }
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override;
  bool is_remote() const override { return inner_.is_remote(); }

 private:
  using Key = std::tuple<decltype(SegmentRef::locator), std::uint64_t, std::uint64_t>;

  static Key make_key(const SegmentRange& range) { return {range.segment.locator, range.offset, range.size}; }

  SegmentStore& inner_;
  std::size_t free_bytes_;
  absl::flat_hash_map<Key, SharedBytes> cache_;
};

}  // namespace dfamin::verify
