#include "shard/lookup.h"

#include <gtest/gtest.h>

#include <numeric>

namespace dfamin {
namespace {

TEST(LookupTest, GathersEveryKeyCountInPlace) {
  Buffer<StateId> values(1000);
  std::iota(values.begin(), values.end(), 5000);
  for (std::size_t key_count = 0; key_count < 400; ++key_count) {
    Buffer<StateId> keys;
    Buffer<StateId> expected;
    for (std::size_t index = 0; index < key_count; ++index) {
      keys.push_back(mix_bits(index) % values.size());
      expected.push_back(values[keys.back()]);
    }
    gather_values<StateId>(values, keys, std::identity{}, keys);
    EXPECT_EQ(keys, expected);
  }
}

}  // namespace
}  // namespace dfamin
