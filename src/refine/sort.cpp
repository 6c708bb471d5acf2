#include "refine/sort.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

namespace dfamin {
namespace {

template <typename HighwayKey, typename Key>
void sort_as(std::span<Key> keys) {
  constexpr std::size_t kMinVectorizedCount = 24;
  if (keys.size() < kMinVectorizedCount) {
    std::sort(keys.begin(), keys.end());
    return;
  }
  thread_local const hwy::Sorter sorter;
  sorter(reinterpret_cast<HighwayKey*>(keys.data()), keys.size(), hwy::SortAscending());
}

}  // namespace

void sort_keys(std::span<std::uint32_t> keys) { sort_as<std::uint32_t>(keys); }
void sort_keys(std::span<std::uint64_t> keys) { sort_as<std::uint64_t>(keys); }
void sort_keys(std::span<Uint128> keys) { sort_as<hwy::uint128_t>(keys); }

void sort_distinct_keys(Buffer<std::uint32_t>& keys) {
  sort_keys(keys);
  keys.resize(std::unique(keys.begin(), keys.end()) - keys.begin());
}

}  // namespace dfamin
