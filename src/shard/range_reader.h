#pragma once

#include <deque>
#include <future>

#include "base/segment_store.h"

namespace dfamin {

/// Reads ranges in order, several MiB ahead on another thread if they cross a network. The destructor waits
/// for the started reads.
class RangeReader {
 public:
  /// Holds at most about half of `batch_bytes`, and reads up to `extra_bytes` further ahead.
  RangeReader(SegmentStore& store, std::vector<SegmentRange> ranges, std::size_t batch_bytes,
              std::size_t extra_bytes = 0);

  /// Requires that a range remains.
  SharedBytes read_next();

 private:
  using Read = std::shared_future<std::vector<SharedBytes>>;

  void start_read();

  SegmentStore& store_;
  const std::vector<SegmentRange> ranges_;
  const std::size_t read_bytes_;
  std::size_t started_count_ = 0;
  std::vector<SharedBytes> ready_;  ///< The next is the last.
  std::deque<Read> reads_;
};

}  // namespace dfamin
