#pragma once

#include <future>

#include "base/segment_store.h"

namespace dfamin {

/// Reads ranges in order, several MiB ahead on another thread if they cross a network. The destructor waits
/// for a read in progress.
class RangeReader {
 public:
  /// Holds at most about half of `batch_bytes`.
  RangeReader(SegmentStore& store, std::vector<SegmentRange> ranges, std::size_t batch_bytes);

  /// Requires that a range remains.
  SharedBytes read_next();

 private:
  void start_read();

  SegmentStore& store_;
  const std::vector<SegmentRange> ranges_;
  const std::size_t read_bytes_;
  std::size_t started_count_ = 0;
  std::vector<SharedBytes> ready_;  ///< The next is the last.
  std::future<std::vector<SharedBytes>> next_read_;
};

}  // namespace dfamin
