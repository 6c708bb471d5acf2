#include "verify/kernels/linear_hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/linear_hash.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// Reads exactly `word_count` 32-bit words of `targets`, so no padding enters the hash.
LinearHash sum_target_words(const StateId* targets, std::size_t word_count,
                            const std::uint32_t* coefficients) {
  std::array lanes{simd::Zero(kSumTag), simd::Zero(kSumTag), simd::Zero(kSumTag)};
  const std::size_t vector_end = word_count - word_count % simd::Lanes(kWordTag);
  for (std::size_t word = 0; word < vector_end; word += simd::Lanes(kWordTag)) {
    const auto values = simd::LoadU(kWordTag, reinterpret_cast<const std::uint32_t*>(targets) + word);
#pragma GCC unroll 3
    for (std::size_t sum = 0; sum < lanes.size(); ++sum) {
      const std::uint32_t* factors = coefficients + sum * word_count + word;
      auto products = simd::MulEven(simd::LoadU(kWordTag, factors), values);
#if HWY_TARGET != HWY_SCALAR
      products = simd::Add(
          products, simd::MulEven(simd::LoadU(kWordTag, factors + 1), row_sums::shift_odd_lanes(values)));
#endif
      lanes[sum] = simd::Add(lanes[sum], products);
    }
  }
  LinearHash hash{
      {row_sums::sum_lanes(lanes[0]), row_sums::sum_lanes(lanes[1]), row_sums::sum_lanes(lanes[2])}};
  for (std::size_t word = vector_end; word < word_count; ++word) {
    for (std::size_t sum = 0; sum < lanes.size(); ++sum)
      hash.sums[sum] += std::uint64_t{coefficients[sum * word_count + word]} * get_id_word(targets, word);
  }
  return hash;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(sum_target_words);

std::size_t LinearHasher::get_key_size(std::uint32_t symbol_count) {
  return sizeof(Coefficients) + LinearHash::kSumCount * symbol_count * sizeof(StateId);
}

LinearHasher::LinearHasher(ByteReader& key, std::uint32_t symbol_count)
    : coefficients_(key.read_value<Coefficients>()),
      target_word_count_(symbol_count * kWordsPerId),
      target_coefficients_(Bytes(key.read_bytes(get_key_size(symbol_count) - sizeof(Coefficients)))
                               .reinterpret_as<std::uint32_t>()) {
  target_coefficients_.push_back(0);
}

LinearHash LinearHasher::hash_targets(const StateId* targets) const {
  return HWY_DYNAMIC_DISPATCH(sum_target_words)(targets, target_word_count_, target_coefficients_.data());
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
