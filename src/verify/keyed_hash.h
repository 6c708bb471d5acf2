#pragma once

#include <concepts>

#include "base/hash.h"

namespace dfamin::verify {

/// A nonlinear hash of `words`. It is a bijection of each argument while the others are fixed.
constexpr std::uint64_t hash_words(std::uint64_t key, std::unsigned_integral auto... words) {
  ((key = mix_bits(key ^ words)), ...);
  return key;
}

constexpr std::uint64_t join_words(std::uint32_t upper, std::uint32_t lower) {
  return std::uint64_t{upper} << 32 | lower;
}

}  // namespace dfamin::verify
