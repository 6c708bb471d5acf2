#include "verify/kernels/linear_hash.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

std::size_t LinearHasher::get_key_size(std::uint32_t symbol_count) {
  return sizeof(Coefficients) + symbol_count * kWordsPerId * sizeof(WordCoefficients);
}

LinearHasher::LinearHasher(ByteReader& key, std::uint32_t symbol_count)
    : coefficients_(key.read_value<Coefficients>()),
      target_coefficients_(Bytes(key.read_bytes(get_key_size(symbol_count) - sizeof(Coefficients)))
                               .reinterpret_as<WordCoefficients>()),
      groups_((target_coefficients_.size() + WordGroup::kWordCount - 1) / WordGroup::kWordCount) {
  for (std::size_t word = 0; word < target_coefficients_.size(); ++word) {
    WordGroup& group = groups_[word / WordGroup::kWordCount];
    for (std::size_t sum = 0; sum < LinearHash::kSumCount; ++sum) {
      (word % 2 == 0 ? group.even_words : group.odd_words)[sum][word % WordGroup::kWordCount / 2] =
          target_coefficients_[word][sum];
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
