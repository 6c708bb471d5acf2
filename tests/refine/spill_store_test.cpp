#include "refine/split/spill_store.h"

#include <gtest/gtest.h>

#include <numeric>

#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

TEST(SpillStore, SpillsOnlyWhatExceedsTheSpareMemory) {
  constexpr std::size_t kValueCount = 10'000;
  constexpr std::uint64_t kBufferBytes = kValueCount * sizeof(std::uint32_t);
  const TemporaryDirectory directory;
  std::size_t file_count = 0;
  ScratchSpace space(directory.get_path() / "scratch",
                     {.report_new_file = [&](auto, auto) { ++file_count; }});
  Buffer<std::uint32_t> values(kValueCount);
  std::iota(values.begin(), values.end(), 7);

  SpillStore store({3 * kBufferBytes, &space});
  store.set_used_bytes(2 * kBufferBytes);
  StoredBuffer<std::uint32_t> held = store.store_values(values);
  EXPECT_EQ(held.take_values(), values);
  held = store.store_values(values);
  EXPECT_EQ(file_count, 0);

  StoredBuffer<std::uint32_t> spilled = store.store_values(values);
  EXPECT_EQ(file_count, 1);
  Buffer<std::uint32_t> storage;
  EXPECT_TRUE(std::ranges::equal(spilled.view_values(storage), values));
  EXPECT_EQ(storage.size(), kValueCount);
  EXPECT_EQ(spilled.take_values(), values);
}

}  // namespace
}  // namespace dfamin
