#include "verify/kernels/multiset_hash.h"

#include <unistd.h>

#include <system_error>

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

constexpr unsigned kModulusBits = 61;
constexpr std::uint64_t kModulus = (std::uint64_t{1} << kModulusBits) - 1;

/// Requires `value` < kModulus^2.
std::uint64_t reduce_value(Uint128 value) {
  const std::uint64_t sum =
      (static_cast<std::uint64_t>(value) & kModulus) + static_cast<std::uint64_t>(value >> kModulusBits);
  return sum >= kModulus ? sum - kModulus : sum;
}

}  // namespace

MultisetHash MultisetHash::operator+(const MultisetHash& other) const {
  MultisetHash hash{.size = size + std::min(other.size, ~size)};
#pragma GCC unroll 4
  for (std::size_t point = 0; point < kPointCount; ++point)
    hash.products[point] = reduce_value(Uint128{products[point]} * other.products[point]);
  return hash;
}

MultisetHash MultisetHash::operator*(std::uint64_t count) const {
  if (count == 0) return {};
  MultisetHash hash = *this;
  for (unsigned bit = get_bit_width(count) - 1; bit-- > 0;) {
    hash += hash;
    if ((count >> bit) % 2 == 1) hash += *this;
  }
  return hash;
}

MultisetKey draw_multiset_key(std::uint32_t symbol_count) {
  constexpr std::size_t kMaxEntropyBytes = 256;
  MultisetKey key(MultisetHasher::get_key_size(symbol_count));
  for (std::size_t offset = 0; offset < key.size(); offset += kMaxEntropyBytes) {
    if (getentropy(&key[offset], std::min(kMaxEntropyBytes, key.size() - offset)) != 0)
      throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return key;
}

std::size_t MultisetHasher::get_key_size(std::uint32_t symbol_count) {
  return sizeof points_ + LinearHasher::get_key_size(symbol_count);
}

MultisetHasher::MultisetHasher(ByteReader key, std::uint32_t symbol_count)
    : points_(key.read_value<decltype(points_)>()), linear_hasher_(key, symbol_count) {}

MultisetHasher::MultisetHasher(Communicator& communicator, std::uint32_t symbol_count)
    : MultisetHasher(ByteReader(communicator.broadcast_bytes(
                         communicator.get_rank() == 0 ? draw_multiset_key(symbol_count) : MultisetKey())),
                     symbol_count) {}

template <std::size_t kWordCount>
MultisetHash MultisetHasher::hash_words(const std::array<std::uint32_t, kWordCount>& words) const {
  MultisetHash element{.size = 1};
#pragma GCC unroll 4
  for (std::size_t index = 0; index < MultisetHash::kPointCount; ++index) {
    const Point& point = points_[index];
    Uint128 factor = point.constant;
#pragma GCC unroll 9
    for (std::size_t word = 0; word < kWordCount; ++word)
      factor += Uint128{point.coefficients[word]} * words[word];
    element.products[index] = reduce_value(factor);
  }
  return element;
}

MultisetHash MultisetHasher::hash_element(StateId state, std::uint32_t round,
                                          const LinearHash& content) const {
  std::array<std::uint32_t, kMaxWordCount> words{round};
  for (std::size_t word = 0; word < kWordsPerId; ++word) words[1 + word] = get_id_word(&state, word);
  for (std::size_t index = 0; index < LinearHash::kSumCount; ++index) {
    words[1 + kWordsPerId + 2 * index] = get_low_bits(content.sums[index]);
    words[2 + kWordsPerId + 2 * index] = get_low_bits(content.sums[index] >> 32);
  }
  return hash_words(words);
}

void MultisetHasher::add_rows(std::span<const StateId> states, std::span<const StateId> table,
                              MultisetHash& hash) const {
  const std::size_t row_size = states.empty() ? 0 : table.size() / states.size();
  for (std::size_t index = 0; index < states.size(); ++index) {
    const StateId* row = &table[index * row_size];
    hash += hash_element(
        states[index], /*round=*/0,
        linear_hasher_.hash_label(narrow_cast<Label>(*row)) + linear_hasher_.hash_targets(row + 1));
  }
}

void MultisetHasher::add_pairs(std::span<const StateId> states, std::span<const StateId> values,
                               MultisetHash& hash) const {
  for (std::size_t index = 0; index < states.size(); ++index) {
    hash += hash_words(
        std::bit_cast<std::array<std::uint32_t, 2 * kWordsPerId>>(std::array{states[index], values[index]}));
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
