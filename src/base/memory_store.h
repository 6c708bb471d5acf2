#pragma once

#include <mutex>

#include "base/segment_store.h"

namespace dfamin {

/// Keeps segments in memory until it is destroyed. Reads return views of the segments, without a copy.
class MemoryStore : public SegmentStore {
 public:
  /// With `is_remote`, writers choose the encodings that they would for a cluster.
  explicit MemoryStore(bool is_remote = false) : is_remote_(is_remote) {}

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override;

  /// Throws CorruptDataError if a range is not inside a segment of this store.
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override;

  bool is_remote() const override { return is_remote_; }

 private:
  bool is_remote_;
  std::mutex mutex_;  ///< Guards `segments_`.
  std::vector<SharedBytes> segments_;
};

}  // namespace dfamin
