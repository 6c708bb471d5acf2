// Codes a column of integers as one zstd frame for each byte position. So the unused bits of the fields of an
// ID cost nothing, wherever the user's compiler has put them.
#pragma once

#include "automaton/zstd_frame.h"
#include "base/serialization.h"

namespace dfamin {

/// Writes the size of a frame of `bytes`, and the frame.
inline void write_frame(ByteWriter& writer, ByteSpan bytes, int level) {
  Bytes frame;
  compress_frame(bytes, level, frame);
  writer.write_value(static_cast<std::uint32_t>(frame.size()));
  writer.write_bytes(frame);
}

/// Returns `size` bytes. Throws CorruptDataError.
inline Bytes read_frame(ByteReader& reader, std::size_t size) {
  Bytes bytes = decompress_frame(reader.read_bytes(reader.read_value<std::uint32_t>()), size);
  if (bytes.size() != size) throw CorruptDataError("frame of a column is truncated");
  return bytes;
}

/// Writes a mask of the planes that are not zero, and then a frame for each of those.
template <std::unsigned_integral Value>
void write_planes(ByteWriter& writer, const Buffer<Value>& values) {
  Value used_bits = 0;
  for (const Value value : values) used_bits |= value;
  std::uint8_t mask = 0;
  for (unsigned plane = 0; plane < sizeof(Value); ++plane)
    mask |= (used_bits >> 8 * plane & 0xFF) != 0 ? 1U << plane : 0;
  writer.write_value(mask);
  Buffer<std::uint8_t> bytes(values.size());
  for (unsigned plane = 0; plane < sizeof(Value); ++plane) {
    if ((mask >> plane & 1) == 0) continue;
    std::ranges::transform(values, bytes.begin(),
                           [plane](Value value) { return static_cast<std::uint8_t>(value >> 8 * plane); });
    write_frame(writer, std::as_bytes(std::span(bytes)), /*level=*/1);
  }
}

/// Overwrites `values` with `count` values. Throws CorruptDataError.
template <std::unsigned_integral Value>
void read_planes(ByteReader& reader, std::size_t count, Buffer<Value>& values) {
  const unsigned mask = reader.read_value<std::uint8_t>();
  if (mask >> sizeof(Value) != 0) throw CorruptDataError("column has too many byte planes");
  values.assign(count, 0);
  for (unsigned plane = 0; plane < sizeof(Value); ++plane) {
    if ((mask >> plane & 1) == 0) continue;
    const Bytes bytes = read_frame(reader, count);
    std::ranges::transform(values, bytes, values.begin(), [plane](Value value, std::byte byte) {
      return static_cast<Value>(value | std::to_integer<Value>(byte) << 8 * plane);
    });
  }
}

}  // namespace dfamin
