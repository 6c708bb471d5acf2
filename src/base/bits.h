#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace dfamin {

__extension__ using Uint128 = unsigned __int128;

/// Drops the high bits on purpose, as of a hash.
constexpr std::uint32_t get_low_bits(std::uint64_t value) { return static_cast<std::uint32_t>(value); }

constexpr std::uint32_t saturate_to_32_bits(std::uint64_t value) {
  return get_low_bits(std::min<std::uint64_t>(value, UINT32_MAX));
}

/// Like std::bit_width, whose result has the type of `value` in some standard libraries.
constexpr unsigned get_bit_width(std::uint64_t value) { return static_cast<unsigned>(std::bit_width(value)); }

}  // namespace dfamin
