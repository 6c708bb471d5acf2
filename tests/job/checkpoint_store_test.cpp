#include "job/records/checkpoint_store.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/memory_store.h"
#include "checkpoint/checkpoint.h"

namespace dfamin {
namespace {

TEST(CheckpointStoreTest, StoresLittleMoreThanWhatChanged) {
  std::uint64_t segment_count = 0;
  const auto make_segment = [&] { return SegmentRef{{mix_bits(++segment_count)}, 4096}; };
  Checkpoint checkpoint;
  for (int index = 0; index < 80'000; ++index) checkpoint.input.rows.push_back({make_segment()});
  MemoryStore store;
  SliceWriter writer(store, Retention::kScratch);
  const Bytes first_encoded = encode_checkpoint(checkpoint);
  const SegmentRef first_segment = writer.write_slices(encode_checkpoint(checkpoint));

  while (++checkpoint.progress.round < 5) {
    for (int rank = 0; rank < 800; ++rank) checkpoint.log.push_back({make_segment()});
    checkpoint.block_counts.push_back(checkpoint.progress.round);
    const SegmentRef segment = writer.write_slices(encode_checkpoint(checkpoint));
    EXPECT_LT(segment.size, first_segment.size / 20);
    EXPECT_EQ(read_slices(store, segment), encode_checkpoint(checkpoint));
  }
  EXPECT_EQ(read_slices(store, first_segment), first_encoded);
}

}  // namespace
}  // namespace dfamin
