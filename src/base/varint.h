// LEB128 and zigzag coding of integers.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/serialization.h"

namespace dfamin {

inline constexpr std::size_t kMaxVarint32Size = 5;

/// Maps the two's complement values 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
constexpr std::uint32_t encode_zigzag(std::uint32_t value) { return (value << 1) ^ (0 - (value >> 31)); }
constexpr std::uint32_t decode_zigzag(std::uint32_t value) { return (value >> 1) ^ (0 - (value & 1)); }

/// Writes one byte per 7 significant bits of `value`, and returns the end of the output.
inline std::byte* write_varint(std::uint64_t value, std::byte* output) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<std::byte>(value | 0x80);
  *output++ = static_cast<std::byte>(value);
  return output;
}

/// Throws CorruptDataError.
inline std::uint64_t read_varint(ByteReader& reader) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const auto byte = reader.read_value<std::uint8_t>();
    value |= std::uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  throw CorruptDataError("varint is longer than 10 bytes");
}

}  // namespace dfamin
