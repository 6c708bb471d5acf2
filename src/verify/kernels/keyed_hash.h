#pragma once

#include <cstring>

#include "rows/ids.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <concepts>
#include <cstdint>

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

template <typename Word>
concept HashWord = std::same_as<Word, std::uint64_t> || std::same_as<Word, Uint128>;

auto concatenate_words(HashWord auto... words) {
  constexpr std::size_t kElementBytes = sizeof(std::uint64_t);
  std::array<std::uint64_t, (sizeof words + ...) / kElementBytes> input;
  std::size_t size = 0;
  ((std::memcpy(&input[size], &words, sizeof words), size += sizeof words / kElementBytes), ...);
  return input;
}

std::uint64_t hash_to_64_bits(std::uint64_t seed, HashWord auto... words) {
  const auto input = concatenate_words(words...);
  return XXH3_64bits_withSeed(input.data(), sizeof input, seed);
}

XXH128_hash_t hash_to_128_bits(std::uint64_t seed, HashWord auto... words) {
  const auto input = concatenate_words(words...);
  return XXH3_128bits_withSeed(input.data(), sizeof input, seed);
}

constexpr std::uint64_t join_words(std::uint32_t upper, std::uint32_t lower) {
  return std::uint64_t{upper} << 32 | lower;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
