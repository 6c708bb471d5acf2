#include "refine/paths/hash_link.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint64_t add_modulo(std::uint64_t left, std::uint64_t right) {
  return left + right >= kPathHashModulus ? left + right - kPathHashModulus : left + right;
}

constexpr std::uint64_t multiply_modulo(std::uint64_t left, std::uint64_t right) {
  const Uint128 product = Uint128{left} * right;
  return add_modulo(product & kPathHashModulus, product >> get_bit_width(kPathHashModulus));
}

/// By Fermat's little theorem. Requires that `value` is not 0.
std::uint64_t invert_modulo(std::uint64_t value) {
  std::uint64_t inverse = 1;
  for (std::uint64_t exponent = kPathHashModulus - 2; exponent != 0; exponent /= 2) {
    if (exponent % 2 != 0) inverse = multiply_modulo(inverse, value);
    value = multiply_modulo(value, value);
  }
  return inverse;
}

constexpr std::size_t kRadix = 256;

/// Element [i][j] is kPathHashMultiplier^(j * kRadix^i).
constexpr auto kPowers = [] {
  std::array<std::array<std::uint64_t, kRadix>, sizeof(std::uint64_t)> powers{};
  std::uint64_t base = kPathHashMultiplier;
  for (auto& row : powers) {
    std::uint64_t power = 1;
    for (std::uint64_t& element : row) element = std::exchange(power, multiply_modulo(power, base));
    base = power;
  }
  return powers;
}();

std::uint64_t multiply_by_power(std::uint64_t value, std::uint64_t exponent) {
  for (std::size_t digit = 0; exponent != 0; ++digit, exponent /= kRadix)
    value = multiply_modulo(value, kPowers[digit][exponent % kRadix]);
  return value;
}

/// Returns 1 / (1 - kPathHashMultiplier^`length`). The cycles of an automaton have few distinct lengths.
std::uint64_t get_cycle_factor(std::uint64_t length) {
  struct CacheEntry {
    std::uint64_t length;
    std::uint64_t factor;
  };
  constexpr unsigned kSlotBits = 6;
  thread_local std::array<CacheEntry, 1U << kSlotBits> cache{};
  CacheEntry& entry = cache[hash_to_slot(length, kSlotBits)];
  if (entry.length != length)
    entry = {length, invert_modulo(kPathHashModulus + 1 - multiply_by_power(1, length))};
  return entry.factor;
}

}  // namespace

void HashLink::add_suffix_sum(std::uint64_t suffix_sum) {
  sum = add_modulo(sum, multiply_by_power(suffix_sum, length));
}

void HashLink::close_cycle() {
  *this = make_final(sum == 0 ? 0 : multiply_modulo(sum, get_cycle_factor(length)));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
