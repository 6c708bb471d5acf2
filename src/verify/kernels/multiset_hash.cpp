#include "verify/kernels/multiset_hash.h"

#include "base/random_bytes.h"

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

/// Returns the hash of the union of `count` copies of a multiset.
MultisetHash repeat_multiset(const MultisetHash& base, std::uint64_t count) {
  if (count == 0) return {};
  MultisetHash hash = base;
  for (unsigned bit = get_bit_width(count) - 1; bit-- > 0;) {
    hash += hash;
    if ((count >> bit) % 2 == 1) hash += base;
  }
  return hash;
}

}  // namespace

MultisetHash MultisetHash::operator+(const MultisetHash& other) const {
  MultisetHash hash{.size = size + std::min(other.size, ~size)};
#pragma GCC unroll 4
  for (std::size_t point = 0; point < kPointCount; ++point)
    hash.products[point] = reduce_value(Uint128{products[point]} * other.products[point]);
  return hash;
}

MultisetKey draw_multiset_key(std::uint32_t symbol_count) {
  return draw_random_bytes(MultisetHasher::get_key_size(symbol_count));
}

std::size_t MultisetHasher::get_key_size(std::uint32_t symbol_count) {
  return sizeof points_ + LinearHasher::get_key_size(symbol_count);
}

MultisetHasher::MultisetHasher(ByteReader key, std::uint32_t symbol_count)
    : points_(key.read_value<decltype(points_)>()), linear_hasher_(key, symbol_count) {
  for (Point& point : points_) {
    point.constant %= kModulus;
    for (std::uint64_t& coefficient : point.coefficients) coefficient %= kModulus;
  }
}

MultisetHasher::MultisetHasher(Communicator& communicator, std::uint32_t symbol_count)
    : MultisetHasher(ByteReader(communicator.broadcast_bytes(
                         communicator.get_rank() == 0 ? draw_multiset_key(symbol_count) : MultisetKey())),
                     symbol_count) {}

[[gnu::always_inline]] inline MultisetHash MultisetHasher::hash_single_copy(
    const MultisetElement& element) const {
  // The words have all bits of the element, and are less than the modulus.
  constexpr unsigned kWordBits = 58;
  const auto [first, second, third] = element.content.sums;
  std::array<std::uint64_t, kWordCount> words{element.round, element.state, first, second, third};
#pragma GCC unroll 4
  for (std::size_t index = 1; index < kWordCount; ++index) {
    words[0] = words[0] << (64 - kWordBits) | words[index] >> kWordBits;
    words[index] %= std::uint64_t{1} << kWordBits;
  }
  MultisetHash hash{.size = 1};
#pragma GCC unroll 4
  for (std::size_t index = 0; index < MultisetHash::kPointCount; ++index) {
    Uint128 factor = points_[index].constant;
#pragma GCC unroll 5
    for (std::size_t word = 0; word < kWordCount; ++word)
      factor += Uint128{points_[index].coefficients[word]} * words[word];
    hash.products[index] = reduce_value(factor);
  }
  return hash;
}

[[gnu::flatten]] MultisetHash MultisetHasher::hash_elements(std::span<const MultisetElement> elements) const {
  // Counts are unpredictable, and mostly small. Those share one exponentiation.
  std::array<MultisetHash, 8> by_count;
  for (const MultisetElement& element : elements) {
    const MultisetHash hash = hash_single_copy(element);
    if (element.count < by_count.size()) [[likely]] {
      by_count[element.count] += hash;
    } else {
      by_count[1] += repeat_multiset(hash, element.count);
    }
  }
  MultisetHash hash;
  MultisetHash at_least_count;
  for (std::size_t count = by_count.size() - 1; count > 0; --count) hash += at_least_count += by_count[count];
  return hash;
}

// In these two, the product stays in registers, and the words that are always 0 need no multiplication.

[[gnu::flatten]] void MultisetHasher::add_rows(std::span<const StateId> states,
                                               std::span<const LinearHash> contents,
                                               MultisetHash& hash) const {
  MultisetHash product;
  for (std::size_t index = 0; index < states.size(); ++index)
    product += hash_single_copy({states[index], 0, contents[index]});
  hash += product;
}

[[gnu::flatten]] void MultisetHasher::add_pairs(std::span<const StateId> states,
                                                std::span<const StateId> values, MultisetHash& hash) const {
  MultisetHash product;
  for (std::size_t index = 0; index < states.size(); ++index)
    product += hash_single_copy({states[index], 0, {{values[index]}}});
  hash += product;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
