// Highway's per-target include guard.
#if defined(DFAMIN_LINEAR_HASH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_LINEAR_HASH_INL_H
#undef DFAMIN_LINEAR_HASH_INL_H
#else
#define DFAMIN_LINEAR_HASH_INL_H
#endif

#include "verify/kernels/lanes-inl.h"
#include "verify/kernels/linear_hash.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// kRowPadding elements after `targets` must be readable. Their coefficients are 0.
HWY_INLINE LinearHash hash_targets(const LinearHasher& hasher, const StateId* targets) {
#if HWY_TARGET == HWY_SCALAR
  LinearHash hash;
  for (std::size_t symbol = 0; symbol < hasher.get_symbol_count(); ++symbol)
    hash = hash + hasher.hash_change(symbol, 0, targets[symbol]);
  return hash;
#else
  constexpr std::size_t kGroupSize = LinearHasher::WordGroup::kWordCount;
  std::array lanes{simd::Zero(kSumTag), simd::Zero(kSumTag), simd::Zero(kSumTag)};
  for (const LinearHasher::WordGroup& group : hasher.get_groups()) {
#pragma GCC unroll 4
    for (std::size_t word = 0; word < kGroupSize; word += simd::Lanes(kWordTag)) {
      const auto values = simd::LoadU(kWordTag, reinterpret_cast<const std::uint32_t*>(targets) + word);
      const auto odd_values = row_sums::shift_odd_lanes(values);
#pragma GCC unroll 3
      for (std::size_t sum = 0; sum < LinearHash::kSumCount; ++sum) {
        const auto even = simd::BitCast(kWordTag, simd::Load(kSumTag, &group.even_words[sum][word / 2]));
        const auto odd = simd::BitCast(kWordTag, simd::Load(kSumTag, &group.odd_words[sum][word / 2]));
        lanes[sum] =
            simd::Add(lanes[sum], simd::Add(simd::MulEven(even, values), simd::MulEven(odd, odd_values)));
      }
    }
    targets += kGroupSize / kWordsPerId;
  }
  return {{row_sums::sum_lanes(lanes[0]), row_sums::sum_lanes(lanes[1]), row_sums::sum_lanes(lanes[2])}};
#endif
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
