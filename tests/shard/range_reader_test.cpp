#include "shard/range_reader.h"

#include <gtest/gtest.h>

#include "base/memory_store.h"
#include "tests/support/wait_until.h"

namespace dfamin {
namespace {

/// Counts its reads, and fails each after the first `max_read_count`.
class CountingStore final : public SegmentStore {
 public:
  explicit CountingStore(int max_read_count) : max_read_count_(max_read_count) {}

  /// Returns `count` ranges of one byte, which is the index of the range.
  std::vector<SegmentRange> store_ranges(int count) {
    std::vector<SegmentRange> ranges(count);
    for (int index = 0; index < count; ++index)
      ranges[index] = {put_segment({static_cast<std::byte>(index)}, Retention::kScratch).get(), 0, 1};
    return ranges;
  }
  int get_read_count() const { return read_count_; }

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return inner_.put_segment(std::move(content), retention);
  }
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    if (++read_count_ > max_read_count_) throw UnavailableError("max_read_count is exceeded");
    return inner_.read_ranges(ranges);
  }
  bool is_remote() const override { return true; }

 private:
  MemoryStore inner_;
  int max_read_count_;
  std::atomic<int> read_count_ = 0;
};

/// With a `batch_bytes` of 0, each read has one range. This allows two further reads.
constexpr std::size_t kExtraBytes = 32 << 20;
constexpr int kRangeCount = 10;

TEST(RangeReaderTest, ReadsAheadUpToExtraBytes) {
  CountingStore store(kRangeCount);
  {
    const RangeReader reader(store, store.store_ranges(kRangeCount), /*batch_bytes=*/0, kExtraBytes);
    EXPECT_TRUE(wait_until([&] { return store.get_read_count() >= 3; }));
  }
  EXPECT_EQ(store.get_read_count(), 3);
}

TEST(RangeReaderTest, ReturnsRangesInOrderUntilAReadFails) {
  CountingStore store(/*max_read_count=*/6);
  {
    RangeReader reader(store, store.store_ranges(kRangeCount), /*batch_bytes=*/0, kExtraBytes);
    for (int index = 0; index < 6; ++index)
      EXPECT_EQ(std::to_integer<int>(reader.read_next().bytes[0]), index);
    EXPECT_THROW(reader.read_next(), UnavailableError);
  }
  EXPECT_EQ(store.get_read_count(), 7);
}

}  // namespace
}  // namespace dfamin
