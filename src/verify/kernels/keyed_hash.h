#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <concepts>
#include <cstdint>

namespace dfamin::verify {

std::uint64_t hash_to_64_bits(std::uint64_t seed, std::same_as<std::uint64_t> auto... words) {
  const std::array input{words...};
  return XXH3_64bits_withSeed(input.data(), sizeof input, seed);
}

XXH128_hash_t hash_to_128_bits(std::uint64_t seed, std::same_as<std::uint64_t> auto... words) {
  const std::array input{words...};
  return XXH3_128bits_withSeed(input.data(), sizeof input, seed);
}

constexpr std::uint64_t join_words(std::uint32_t upper, std::uint32_t lower) {
  return std::uint64_t{upper} << 32 | lower;
}

}  // namespace dfamin::verify
