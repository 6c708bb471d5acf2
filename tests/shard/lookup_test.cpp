#include "shard/lookup.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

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

TEST(LookupPlanTest, RequestsEachKeyOnceInAscendingOrder) {
  for (const StateId max_key : {StateId{0}, StateId{1000}, StateId{1} << 20, kMaxStateCount}) {
    for (const auto& [key_count, run_size] : {std::pair{1U, 2U}, {40, 2}, {20'000, 2}, {20'000, 9}}) {
      Buffer<StateId> keys{max_key, max_key};
      while (keys.size() < key_count)
        keys.push_back((mix_bits(keys.size() / run_size) + keys.size() % run_size / 2) %
                       (std::uint64_t{max_key} + 1));
      const LookupPlan plan(3, keys, [](StateId key) { return StateLocation{key % 3, LocalIndex(key / 3)}; });
      const std::set<StateId> distinct_keys(keys.begin(), keys.end());
      ASSERT_TRUE(std::ranges::equal(plan.get_requested_keys(), distinct_keys));
      for (std::size_t index = 0; index < keys.size(); ++index)
        ASSERT_EQ(plan.get_requested_keys()[plan.get_request_indexes()[index]], keys[index]);
    }
  }
}

}  // namespace
}  // namespace dfamin
