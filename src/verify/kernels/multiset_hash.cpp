#include "verify/kernels/multiset_hash.h"

#include <openssl/rand.h>

#include "base/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/multiset_hash.cpp"
#include <hwy/foreach_target.h>

#include "automaton/row_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

/// For each row of `table`, writes one of `sums` per `symbol_count` `coefficients`.
void sum_row_targets(std::span<const std::uint32_t> table, std::size_t symbol_count,
                     std::span<const std::uint32_t> coefficients, std::uint64_t* sums) {
  for (std::size_t label = 0; label < table.size(); label += 1 + symbol_count) {
    for (std::size_t first = 0; first < coefficients.size(); first += symbol_count)
      *sums++ = sum_products(&coefficients[first], &table[label + 1], symbol_count);
  }
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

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

/// Collective.
template <typename Value>
Buffer<Value> draw_random_values(Communicator& communicator, std::size_t count) {
  Buffer<Value> values(communicator.get_rank() == 0 ? count : 0);
  if (!values.empty() && RAND_bytes(reinterpret_cast<unsigned char*>(values.data()),
                                    static_cast<int>(count * sizeof(Value))) != 1)
    throw std::runtime_error("OpenSSL cannot generate a key");
  return broadcast_records(communicator, std::move(values));
}

}  // namespace

MultisetHash MultisetHash::operator+(const MultisetHash& other) const {
  MultisetHash hash;
  for (std::size_t point = 0; point < kPointCount; ++point)
    hash.products[point] = reduce_value(Uint128{products[point]} * other.products[point]);
  return hash;
}

MultisetHasher::MultisetHasher(Communicator& communicator, std::uint32_t symbol_count)
    : points_(draw_random_values<Point>(communicator, MultisetHash::kPointCount)),
      symbol_coefficients_(draw_random_values<std::uint32_t>(communicator, kSumCount * symbol_count)) {}

template <std::size_t kWordCount>
void MultisetHasher::add_element(const std::array<std::uint32_t, kWordCount>& words,
                                 MultisetHash& hash) const {
  MultisetHash element;
  for (std::size_t index = 0; index < MultisetHash::kPointCount; ++index) {
    const Point& point = points_[index];
    Uint128 factor = point.constant;
    for (std::size_t word = 0; word < kWordCount; ++word)
      factor += Uint128{point.coefficients[word]} * words[word];
    element.products[index] = reduce_value(factor);
  }
  hash = hash + element;
}

void MultisetHasher::add_rows(std::span<const StateId> states, std::span<const std::uint32_t> table,
                              MultisetHash& hash) const {
  const std::size_t symbol_count = symbol_coefficients_.size() / kSumCount;
  Buffer<std::uint64_t> sums(states.size() * kSumCount);
  HWY_DYNAMIC_DISPATCH(sum_row_targets)(table, symbol_count, symbol_coefficients_, sums.data());
  for (std::size_t row = 0; row < states.size(); ++row) {
    std::array<std::uint32_t, kMaxWordCount> words{states[row], table[row * (1 + symbol_count)]};
    std::memcpy(&words[2], &sums[row * kSumCount], kSumCount * sizeof(std::uint64_t));
    add_element(words, hash);
  }
}

void MultisetHasher::add_pairs(std::span<const StateId> states, std::span<const StateId> values,
                               MultisetHash& hash) const {
  for (std::size_t index = 0; index < states.size(); ++index)
    add_element(std::array{states[index], values[index]}, hash);
}

}  // namespace verify
}  // namespace dfamin
#endif
