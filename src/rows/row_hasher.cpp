#include "rows/row_hasher.h"

#include <openssl/evp.h>

#include <memory>

// Highway includes this file once per target.
#ifndef HWY_TARGET_INCLUDE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

constexpr std::uint32_t kRowWordCount = 4;

/// One AES block.
struct RowWord {
  RowWord() = default;
  RowWord(StateNumber state, std::uint32_t index, std::uint64_t value)
      : low_state(get_low_bits(state)),
        index_and_high_state(get_low_bits(state >> 32 << 16) | index),
        value(value) {}

  std::uint32_t low_state;
  std::uint32_t index_and_high_state;
  std::uint64_t value;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/row_hasher.cpp"
#include <hwy/foreach_target.h>

#include "rows/row_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// Writes kRowWordCount `words` per row of `table`. Each 32 bits of it have their own coefficients.
void reduce_rows(const StateId* state, std::span<const StateId> table,
                 std::span<const std::uint32_t> coefficients, RowWord* words) {
  const std::size_t column_count = coefficients.size() / kRowWordCount;
  for (const StateId* row = table.data(); row != table.data() + table.size();
       row += column_count / kWordsPerId) {
    for (std::uint32_t index = 0; index < kRowWordCount; ++index)
      *words++ = {*state, index,
                  sum_products(&coefficients[index * column_count], row, column_count / kWordsPerId)};
    ++state;
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(reduce_rows);

struct RowHasher::Cipher {
  explicit Cipher(const RowHashKey& key) {
    require_success(context &&
                    EVP_EncryptInit(context.get(), EVP_aes_128_ecb(),
                                    reinterpret_cast<const unsigned char*>(key.data()), nullptr) == 1);
  }

  static void require_success(bool has_succeeded) {
    if (!has_succeeded) throw std::runtime_error("OpenSSL cannot encrypt with AES-128");
  }

  Buffer<RowHash> encrypt_words(Buffer<RowWord> words) const {
    static_assert(sizeof(RowWord) == sizeof(RowHash));
    auto size = static_cast<int>(words.size() * sizeof(RowWord));
    auto* bytes = reinterpret_cast<unsigned char*>(words.data());
    require_success(EVP_EncryptUpdate(context.get(), bytes, &size, bytes, size) == 1);
    return std::move(words).reinterpret_as<RowHash>();
  }

  RowHash hash_words(Buffer<RowWord> words) const {
    RowHash hash;
    for (const RowHash& block : encrypt_words(std::move(words))) hash += block;
    return hash;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
};

RowHasher::RowHasher(const RowHashKey& key, std::uint32_t symbol_count)
    : cipher_(std::make_shared<Cipher>(key)) {
  static_assert(sizeof(RowHash) == kRowWordCount * sizeof(std::uint32_t));
  Buffer<RowWord> counters;
  for (std::uint32_t index = 0; index < (1 + symbol_count) * kWordsPerId; ++index)
    counters.push_back({kNoState, index, 0});
  coefficients_ = cipher_->encrypt_words(std::move(counters)).reinterpret_as<std::uint32_t>();
}

RowHash RowHasher::hash_table(std::span<const StateId> states, std::span<const StateId> table) const {
  Buffer<RowWord> words(states.size() * kRowWordCount);
  HWY_DYNAMIC_DISPATCH(reduce_rows)(states.data(), table, coefficients_, words.data());
  return cipher_->hash_words(std::move(words));
}

RowHash RowHasher::hash_states(std::span<const StateId> states) const {
  Buffer<RowWord> words(states.size());
  std::ranges::transform(states, words.begin(), [](StateId state) {
    return RowWord{state, kRowWordCount, 0};
  });
  return cipher_->hash_words(std::move(words));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
