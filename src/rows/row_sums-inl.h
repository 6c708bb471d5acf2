// The parts of sums of 32-bit products in 64-bit lanes.

// Highway's per-target include guard.
#if defined(DFAMIN_ROW_SUMS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_ROW_SUMS_INL_H
#undef DFAMIN_ROW_SUMS_INL_H
#else
#define DFAMIN_ROW_SUMS_INL_H
#endif

#include "rows/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

constexpr simd::CappedTag<std::uint32_t, 16> kWordTag;
constexpr simd::CappedTag<std::uint64_t, 8> kSumTag;

/// With GCC and AVX-512, SumOfLanes adds signed integers, which must not overflow.
HWY_INLINE std::uint64_t sum_lanes(simd::Vec<decltype(kSumTag)> sums) {
#if HWY_TARGET <= HWY_AVX3
  const simd::Half<decltype(kSumTag)> half;
  return simd::GetLane(
      simd::SumOfLanes(half, simd::Add(simd::LowerHalf(half, sums), simd::UpperHalf(half, sums))));
#else
  return simd::GetLane(simd::SumOfLanes(kSumTag, sums));
#endif
}

#if HWY_TARGET != HWY_SCALAR
/// Moves the odd lanes to the even ones, which MulEven reads.
HWY_INLINE simd::Vec<decltype(kWordTag)> shift_odd_lanes(simd::Vec<decltype(kWordTag)> values) {
  return simd::BitCast(kWordTag, simd::ShiftRight<32>(simd::BitCast(kSumTag, values)));
}
#endif

/// Returns the sum of `left[i] * right[i]`, modulo 2^64, where `right` are the 32-bit words of `id_count`
/// `ids`.
HWY_INLINE std::uint64_t sum_products(const std::uint32_t* left, const StateId* ids, std::size_t id_count) {
  const auto* right = reinterpret_cast<const std::uint32_t*>(ids);
  const std::size_t count = id_count * kWordsPerId;
  auto sums = simd::Zero(kSumTag);
  std::size_t index = 0;
  for (; index + simd::Lanes(kWordTag) <= count; index += simd::Lanes(kWordTag)) {
    const auto left_lanes = simd::LoadU(kWordTag, left + index);
    const auto right_lanes = simd::LoadU(kWordTag, right + index);
    sums = simd::Add(sums, simd::MulEven(left_lanes, right_lanes));
#if HWY_TARGET != HWY_SCALAR
    sums = simd::Add(sums, simd::MulEven(shift_odd_lanes(left_lanes), shift_odd_lanes(right_lanes)));
#endif
  }
  std::uint64_t sum = sum_lanes(sums);
  for (; index < count; ++index) sum += std::uint64_t{left[index]} * get_id_word(ids, index);
  return sum;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
