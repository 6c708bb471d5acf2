#include "base/sort.h"

#include <gtest/gtest.h>

#include <random>

namespace dfamin {
namespace {

TEST(SortKeys, AgreesWithTheStandardSortForEveryKeyWidth) {
  std::mt19937 random(1);
  for (unsigned width = 0; width <= 32; ++width) {
    for (const std::size_t key_count : {0, 23, 24, 100, 5000}) {
      const std::uint32_t common_bits = random();
      std::vector<std::uint32_t> keys(key_count);
      for (std::uint32_t& key : keys) key = common_bits ^ (std::uint64_t{random()} >> (32 - width));
      std::vector<std::uint32_t> expected = keys;
      std::ranges::sort(expected);
      sort_keys(keys);
      ASSERT_EQ(keys, expected) << "width " << width;
    }
  }
}

}  // namespace
}  // namespace dfamin
