#include "verify/kernels/multiset_hash.h"

#include <unistd.h>

#include <system_error>

#include "base/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/multiset_hash.cpp"
#include <hwy/foreach_target.h>

#include "rows/row_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// Writes three `sums`, each with its own `coefficients` for the `word_count` 32-bit words of `targets`.
void sum_row_targets(const StateId* targets, std::size_t word_count, const std::uint32_t* coefficients,
                     std::span<std::uint64_t, 3> sums) {
  std::array lanes{simd::Zero(kSumTag), simd::Zero(kSumTag), simd::Zero(kSumTag)};
  const std::size_t vector_end = word_count - word_count % simd::Lanes(kWordTag);
  for (std::size_t word = 0; word < vector_end; word += simd::Lanes(kWordTag)) {
    const auto values = simd::LoadU(kWordTag, reinterpret_cast<const std::uint32_t*>(targets) + word);
    for (std::size_t sum = 0; sum < sums.size(); ++sum) {
      const auto factors = simd::LoadU(kWordTag, coefficients + sum * word_count + word);
      lanes[sum] = simd::Add(lanes[sum], simd::MulEven(factors, values));
#if HWY_TARGET != HWY_SCALAR
      lanes[sum] = simd::Add(lanes[sum], simd::MulEven(shift_odd_lanes(factors), shift_odd_lanes(values)));
#endif
    }
  }
  for (std::size_t sum = 0; sum < sums.size(); ++sum) sums[sum] = sum_lanes(lanes[sum]);
  for (std::size_t word = vector_end; word < word_count; ++word) {
    for (std::size_t sum = 0; sum < sums.size(); ++sum)
      sums[sum] += std::uint64_t{coefficients[sum * word_count + word]} * get_id_word(targets, word);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(sum_row_targets);

namespace verify {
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
  MultisetHash hash;
  for (std::size_t point = 0; point < kPointCount; ++point)
    hash.products[point] = reduce_value(Uint128{products[point]} * other.products[point]);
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
  return sizeof points_ + kSumCount * symbol_count * sizeof(StateId);
}

MultisetHasher::MultisetHasher(const MultisetKey& key)
    : points_(ByteReader(key).read_value<decltype(points_)>()),
      symbol_coefficients_(Bytes(ByteSpan(key).subspan(sizeof points_)).reinterpret_as<std::uint32_t>()) {}

MultisetHasher::MultisetHasher(Communicator& communicator, std::uint32_t symbol_count)
    : MultisetHasher(communicator.broadcast_bytes(
          communicator.get_rank() == 0 ? draw_multiset_key(symbol_count) : MultisetKey())) {}

template <std::size_t kWordCount>
MultisetHash MultisetHasher::hash_element(const std::array<std::uint32_t, kWordCount>& words) const {
  MultisetHash element;
  for (std::size_t index = 0; index < MultisetHash::kPointCount; ++index) {
    const Point& point = points_[index];
    Uint128 factor = point.constant;
    for (std::size_t word = 0; word < kWordCount; ++word)
      factor += Uint128{point.coefficients[word]} * words[word];
    element.products[index] = reduce_value(factor);
  }
  return element;
}

MultisetHash MultisetHasher::hash_row(StateId state, Label label, const StateId* targets) const {
  std::array<std::uint64_t, kSumCount> sums;
  HWY_DYNAMIC_DISPATCH(sum_row_targets)
  (targets, symbol_coefficients_.size() / kSumCount, symbol_coefficients_.data(), sums);
  std::array<std::uint32_t, kMaxWordCount> words{};
  for (std::size_t word = 0; word < kWordsPerId; ++word) words[word] = get_id_word(&state, word);
  words[kWordsPerId] = label;
  for (std::size_t index = 0; index < kSumCount; ++index) {
    words[kWordsPerId + 1 + 2 * index] = get_low_bits(sums[index]);
    words[kWordsPerId + 2 + 2 * index] = get_low_bits(sums[index] >> 32);
  }
  return hash_element(words);
}

void MultisetHasher::add_rows(std::span<const StateId> states, std::span<const StateId> table,
                              MultisetHash& hash) const {
  const std::size_t row_size = 1 + symbol_coefficients_.size() / kSumCount / kWordsPerId;
  for (std::size_t row = 0; row < states.size(); ++row)
    add_table_row(states[row], &table[row * row_size], /*count=*/1, hash);
}

void MultisetHasher::add_table_row(StateId state, const StateId* row, StateCount count,
                                   MultisetHash& hash) const {
  for (MultisetHash power = hash_row(state, narrow_cast<Label>(row[0]), row + 1);; power = power + power) {
    if (count % 2 == 1) hash = hash + power;
    count /= 2;
    if (count == 0) return;
  }
}

void MultisetHasher::add_pairs(std::span<const StateId> states, std::span<const StateId> values,
                               MultisetHash& hash) const {
  for (std::size_t index = 0; index < states.size(); ++index)
    hash = hash + hash_element(std::bit_cast<std::array<std::uint32_t, 2 * kWordsPerId>>(
                      std::array{states[index], values[index]}));
}

}  // namespace verify
}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
