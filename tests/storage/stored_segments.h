#pragma once

#include <gtest/gtest.h>

#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {

/// Acknowledged segments and their expected content.
struct StoredSegments {
  /// Writes replicated and coded segments concurrently, and waits for them.
  void write_segments(SegmentStore& store,
                      const std::vector<std::size_t>& sizes = {0, 1, 5'000, 32'769, 100'003, 200'000}) {
    std::vector<std::future<SegmentRef>> futures;
    for (const std::size_t size : sizes) {
      contents.push_back(make_random_bytes(size, contents.size()));
      futures.push_back(store.put_segment(contents.back(), Retention::kInput));
    }
    for (std::future<SegmentRef>& future : futures) segments.push_back(future.get());
  }

  /// Reads each segment as a whole, and an unaligned range of it.
  void expect_readable(SegmentStore& store) const {
    std::vector<SegmentRange> ranges;
    for (const SegmentRef& segment : segments) {
      ranges.push_back({segment, 0, segment.size});
      ranges.push_back({segment, segment.size / 3, segment.size / 5});
    }
    const std::vector<SharedBytes> results = store.read_ranges(ranges);
    for (std::size_t index = 0; index < ranges.size(); ++index) {
      const ByteSpan expected =
          ByteSpan(contents[index / 2]).subspan(ranges[index].offset, ranges[index].size);
      ASSERT_TRUE(std::ranges::equal(results.at(index).bytes, expected)) << "range " << index;
    }
  }

  std::vector<SegmentRef> segments;
  std::vector<Bytes> contents;
};

}  // namespace dfamin::storage
