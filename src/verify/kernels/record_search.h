#pragma once

#include <hwy/highway.h>

#include "verify/kernels/ancestor_forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct FoundRecord {
  std::uint64_t value;          ///< 0 if the record is absent.
  std::uint64_t presence_mask;  ///< All bits are set if it is present, and otherwise none.
};

/// Has no branch for a node of few records, because their number and their presence are unpredictable.
[[gnu::always_inline]] inline FoundRecord find_record(const AncestorForest& forest, std::uint32_t node_index,
                                                      RecordKey key) {
  namespace simd = hwy::HWY_NAMESPACE;
  constexpr simd::Full128<std::uint32_t> kKeyTag;
  constexpr std::uint32_t kLaneCount = simd::MaxLanes(kKeyTag);
  constexpr std::uint32_t kMaxComparedCount = 2 * kLaneCount;
  static_assert(kMaxComparedCount <= AncestorForest::kRecordPadding);

  std::size_t first = forest.nodes[node_index].first_record;
  std::size_t count = forest.nodes[node_index + std::size_t{1}].first_record - first;
  for (; count > kMaxComparedCount; count -= count / 2)
    first += forest.record_keys[first + count / 2] <= key.get_bits() ? count / 2 : 0;
  const auto match_keys = [&](std::size_t offset) {
    std::array<std::uint8_t, sizeof(std::uint64_t)> bits;
    const auto keys = simd::LoadU(kKeyTag, &forest.record_keys[first + offset]);
    simd::StoreMaskBits(kKeyTag, simd::Eq(keys, simd::Set(kKeyTag, key.get_bits())), bits.data());
    return std::uint32_t{bits[0]} << offset;
  };
  const std::size_t index =
      std::countr_zero(match_keys(0) | match_keys(kLaneCount) | 1U << kMaxComparedCount);
  const std::uint64_t presence_mask = -static_cast<std::uint64_t>(index < count);
  // An absent record must not cost a cache line of its own.
  return {forest.record_values[first + (index & presence_mask)] & presence_mask, presence_mask};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
