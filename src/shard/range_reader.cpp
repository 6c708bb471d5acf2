#include "shard/range_reader.h"

namespace dfamin {
namespace {

/// Each read waits for its slowest range, so it should be large.
constexpr std::size_t kMaxReadBytes = 16 << 20;

}  // namespace

RangeReader::RangeReader(SegmentStore& store, std::vector<SegmentRange> ranges, std::size_t batch_bytes,
                         std::size_t extra_bytes)
    : store_(store), ranges_(std::move(ranges)), read_bytes_(std::min(kMaxReadBytes, batch_bytes / 4)) {
  for (std::size_t count = 0; count <= extra_bytes / kMaxReadBytes; ++count) start_read();
}

void RangeReader::start_read() {
  const std::size_t first = started_count_;
  for (std::size_t bytes = 0; started_count_ < ranges_.size() && bytes <= read_bytes_; ++started_count_)
    bytes += ranges_[started_count_].size;
  if (first == started_count_) return;
  // Concurrent reads would delay the first, which is needed first.
  auto read_ranges = [this, ranges = std::span(ranges_).subspan(first, started_count_ - first),
                      previous = reads_.empty() ? Read() : reads_.back()]() mutable {
    if (previous.valid()) std::exchange(previous, {}).get();
    return store_.read_ranges(ranges);
  };
  reads_.emplace_back(
      std::async(store_.is_remote() ? std::launch::async : std::launch::deferred, std::move(read_ranges)));
}

SharedBytes RangeReader::read_next() {
  if (ready_.empty()) {
    ready_.assign(reads_.front().get().rbegin(), reads_.front().get().rend());
    reads_.pop_front();
    start_read();
  }
  SharedBytes bytes = std::move(ready_.back());
  ready_.pop_back();
  return bytes;
}

}  // namespace dfamin
