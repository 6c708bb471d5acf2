#include "shard/range_reader.h"

namespace dfamin {
namespace {

/// Each read waits for its slowest range, so it should be large.
constexpr std::size_t kMaxReadBytes = 16 << 20;

}  // namespace

RangeReader::RangeReader(SegmentStore& store, std::vector<SegmentRange> ranges, std::size_t batch_bytes)
    : store_(store), ranges_(std::move(ranges)), read_bytes_(std::min(kMaxReadBytes, batch_bytes / 4)) {
  start_read();
}

void RangeReader::start_read() {
  const std::size_t first = started_count_;
  for (std::size_t bytes = 0; started_count_ < ranges_.size() && bytes <= read_bytes_; ++started_count_)
    bytes += ranges_[started_count_].size;
  if (first == started_count_) return;
  next_read_ =
      std::async(store_.is_remote() ? std::launch::async : std::launch::deferred, &SegmentStore::read_ranges,
                 &store_, std::span(ranges_).subspan(first, started_count_ - first));
}

SharedBytes RangeReader::read_next() {
  if (ready_.empty()) {
    ready_ = next_read_.get();
    std::ranges::reverse(ready_);
    start_read();
  }
  SharedBytes bytes = std::move(ready_.back());
  ready_.pop_back();
  return bytes;
}

}  // namespace dfamin
