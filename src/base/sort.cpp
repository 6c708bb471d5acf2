#include "base/sort.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace dfamin {
namespace {

/// Fewer keys are left to std::sort.
constexpr std::size_t kMinKeyCount = 24;

}  // namespace

// A radix sort. With AVX-512 on AMD processors, vqsort of Highway 1.0 takes four times as long for 32-bit
// keys as for 64-bit ones (journal/kernels.md).
void sort_keys(std::span<std::uint32_t> keys) {
  constexpr unsigned kMaxDigitBits = 12;
  if (keys.size() < kMinKeyCount) return std::sort(keys.begin(), keys.end());
  std::uint32_t differing_bits = 1;
  for (const std::uint32_t key : keys) differing_bits |= key ^ keys[0];
  const unsigned key_bits = std::bit_width(differing_bits);
  const unsigned pass_count =
      (key_bits - 1) / std::min<unsigned>(std::bit_width(keys.size()), kMaxDigitBits) + 1;
  const unsigned digit_bits = (key_bits - 1) / pass_count + 1;

  Buffer<std::uint32_t> scratch(keys.size());
  std::span<std::uint32_t> input = keys;
  std::span<std::uint32_t> output = scratch;
  Buffer<std::uint32_t> cursors;
  for (unsigned shift = 0; shift < key_bits; shift += digit_bits) {
    const auto get_digit = [=](std::uint32_t key) { return key >> shift & ((1U << digit_bits) - 1); };
    cursors.assign(std::size_t{1} << digit_bits, 0);
    for (const std::uint32_t key : input) ++cursors[get_digit(key)];
    std::exclusive_scan(cursors.begin(), cursors.end(), cursors.begin(), 0U);
    for (const std::uint32_t key : input) output[cursors[get_digit(key)]++] = key;
    std::swap(input, output);
  }
  if (pass_count % 2 == 1) std::ranges::copy(scratch, keys.begin());
}

void sort_keys(std::span<std::uint64_t> keys) {
  if (keys.size() < kMinKeyCount) return std::sort(keys.begin(), keys.end());
  thread_local const hwy::Sorter sorter;
  sorter(keys.data(), keys.size(), hwy::SortAscending());
}

void sort_keys(std::span<Uint128> keys) {
  if (keys.size() < kMinKeyCount) return std::sort(keys.begin(), keys.end());
  thread_local const hwy::Sorter sorter;
  sorter(reinterpret_cast<hwy::uint128_t*>(keys.data()), keys.size(), hwy::SortAscending());
}

}  // namespace dfamin
