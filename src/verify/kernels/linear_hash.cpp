#include "verify/kernels/linear_hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/linear_hash.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/linear_hash-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

HWY_FLATTEN void hash_table_rows(const LinearHasher& hasher, const StateId* row,
                                 std::span<LinearHash> hashes) {
  for (LinearHash& hash : hashes) {
    hash = hasher.hash_label(narrow_cast<Label>(*row)) + hash_targets(hasher, row + 1);
    row += 1 + hasher.get_symbol_count();
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(hash_table_rows);

std::size_t LinearHasher::get_key_size(std::uint32_t symbol_count) {
  return sizeof(Coefficients) + symbol_count * kWordsPerId * sizeof(WordCoefficients);
}

LinearHasher::LinearHasher(ByteReader& key, std::uint32_t symbol_count)
    : coefficients_(key.read_value<Coefficients>()),
      target_coefficients_(Bytes(key.read_bytes(get_key_size(symbol_count) - sizeof(Coefficients)))
                               .reinterpret_as<WordCoefficients>()),
      groups_(target_coefficients_.size() / WordGroup::kWordCount) {
  for (std::size_t word = 0; word < groups_.size() * WordGroup::kWordCount; ++word) {
    WordGroup& group = groups_[word / WordGroup::kWordCount];
    for (std::size_t sum = 0; sum < LinearHash::kSumCount; ++sum) {
      (word % 2 == 0 ? group.even_words : group.odd_words)[sum][word % WordGroup::kWordCount / 2] =
          target_coefficients_[word][sum];
    }
  }
}

void LinearHasher::hash_rows(std::span<const StateId> table, Buffer<LinearHash>& hashes) const {
  hashes.resize(table.size() / (1 + get_symbol_count()));
  HWY_DYNAMIC_DISPATCH(hash_table_rows)(*this, table.data(), hashes);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
