#include "engine/certificate_cache.h"

#include <gmock/gmock.h>

#include "base/memory_store.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

using testing::ElementsAre;

struct CountingStore : MemoryStore {
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    range_count += ranges.size();
    return MemoryStore::read_ranges(ranges);
  }

  std::size_t range_count = 0;
};

SegmentRef write_text(SegmentStore& store, std::string_view text) {
  return store.put_segment(Bytes(view_as_bytes(text)), Retention::kScratch).get();
}

std::vector<std::string> read_texts(SegmentStore& store, const std::vector<SegmentRange>& ranges) {
  std::vector<std::string> texts;
  for (const SharedBytes& content : store.read_ranges(ranges))
    texts.emplace_back(view_as_text(content.bytes));
  return texts;
}

TEST(CertificateCacheTest, ServesOwnSegmentsThatFitCapacity) {
  CountingStore store;
  CertificateCache cache(store, /*capacity_bytes=*/6);
  const SegmentRef cached = write_text(cache, "abcd");
  const SegmentRef too_large = write_text(cache, "efg");
  const SegmentRef result = write_text(store, "h");
  EXPECT_THAT(read_texts(cache, {{too_large, 1, 2}, {cached, 1, 2}, {result, 0, 1}}),
              ElementsAre("fg", "bc", "h"));
  EXPECT_EQ(store.range_count, 2);
  EXPECT_THROW(read_texts(cache, {{cached, 3, 2}}), CorruptDataError);
}

TEST(CertificateCacheTest, DropsCopyAfterItsLastByte) {
  CountingStore store;
  CertificateCache cache(store, /*capacity_bytes=*/4);
  const SegmentRef segment = write_text(cache, "abcd");
  EXPECT_THAT(read_texts(cache, {{segment, 0, 2}, {segment, 2, 2}}), ElementsAre("ab", "cd"));
  EXPECT_EQ(store.range_count, 0);
  EXPECT_THAT(read_texts(cache, {{segment, 0, 2}}), ElementsAre("ab"));
  EXPECT_EQ(store.range_count, 1);
}

}  // namespace
}  // namespace dfamin
