// The codings of arrays of numbers within a piece. Private to this module. The decoders bound their
// allocations and throw CorruptDataError.
#pragma once

#include <array>

#include "automaton/zstd_frame.h"
#include "base/varint.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

inline void write_stream(ByteSpan stream, ByteWriter& writer) {
  writer.write_value<std::uint32_t>(narrow_cast(stream.size()));
  writer.write_bytes(stream);
}

inline ByteSpan read_stream(ByteReader& reader) {
  return reader.read_bytes(reader.read_value<std::uint32_t>());
}

inline void compress_stream(ByteSpan bytes, ByteWriter& writer, MatchSearch search = MatchSearch::kFull) {
  Bytes frame;
  compress_frame(bytes, /*level=*/1, frame, search);
  write_stream(frame, writer);
}

inline Bytes decompress_stream(ByteReader& reader, std::size_t max_size) {
  return decompress_frame(read_stream(reader), max_size);
}

/// Writes a stream for each *plane*: byte i of all `values`. The high planes are omitted if they are zero.
template <std::unsigned_integral T>
void compress_planes(std::span<const T> values, ByteWriter& writer) {
  T all_bits = 1;
  for (const T value : values) all_bits |= value;
  const unsigned plane_count = (get_bit_width(all_bits) + 7) / 8;
  writer.write_value<std::uint8_t>(plane_count);
  Bytes plane(values.size());
  for (unsigned shift = 0; shift < 8 * plane_count; shift += 8) {
    std::ranges::transform(values, plane.begin(),
                           [=](T value) { return static_cast<std::byte>(value >> shift); });
    compress_stream(plane, writer);
  }
}

template <std::unsigned_integral T>
void decompress_planes(ByteReader& reader, std::size_t max_count, Buffer<T>& values) {
  const unsigned plane_count = reader.read_value<std::uint8_t>();
  if (plane_count == 0 || plane_count > sizeof(T))
    throw CorruptDataError("encoded rows have an invalid plane count");
  Bytes plane = decompress_stream(reader, max_count);
  values.resize(plane.size());
  std::ranges::transform(plane, values.begin(), [](std::byte byte) { return std::to_integer<T>(byte); });
  for (unsigned shift = 8; shift < 8 * plane_count; shift += 8) {
    plane = decompress_stream(reader, max_count);
    if (plane.size() != values.size())
      throw CorruptDataError("planes of encoded rows disagree in their sizes");
    std::transform(plane.begin(), plane.end(), values.begin(), values.begin(), [=](std::byte byte, T value) {
      return static_cast<T>(value | std::to_integer<T>(byte) << shift);
    });
  }
}

/// Parses varints from consecutive blocks of bytes.
class VarintParser {
 public:
  /// Writes the values that end in `bytes` to `codes`, which has room for one per byte. Returns their count.
  std::size_t parse_block(ByteSpan bytes, std::uint64_t* codes) {
    std::byte all_bits{};
    for (const std::byte byte : bytes) all_bits |= byte;
    if (!is_inside_value() && all_bits < std::byte{0x80}) {
      std::ranges::transform(bytes, codes,
                             [](std::byte byte) { return std::to_integer<std::uint64_t>(byte); });
      return bytes.size();
    }
    // The lengths are unpredictable, so each byte takes the same steps.
    std::size_t count = 0;
    for (const std::byte byte : bytes) {
      const std::uint64_t continues = -(std::to_integer<std::uint64_t>(byte) >> 7);
      code_ |= (std::to_integer<std::uint64_t>(byte) & 0x7F) << (shift_ % 64);
      codes[count] = code_;
      count += continues + 1;
      code_ &= continues;
      shift_ = (shift_ + 7) & continues;
    }
    return count;
  }

  bool is_inside_value() const { return shift_ != 0; }

 private:
  std::uint64_t code_ = 0;
  std::uint64_t shift_ = 0;
};

/// Sets `values[index]` to `get_value(index, code)`, in order.
template <typename T, typename GetValue>
[[gnu::flatten]] void decompress_varints(ByteReader& reader, std::size_t max_count, Buffer<T>& values,
                                         GetValue get_value) {
  constexpr std::size_t kBlockSize = 512;
  const Bytes varints = decompress_stream(reader, max_count * kMaxVarint32Size);
  values.resize(std::min(max_count, varints.size()));
  std::array<std::uint64_t, kBlockSize> codes;
  VarintParser parser;
  std::size_t count = 0;
  for (std::size_t first = 0; first < varints.size(); first += kBlockSize) {
    const std::size_t code_count =
        parser.parse_block({&varints[first], std::min(kBlockSize, varints.size() - first)}, codes.data());
    if (code_count > max_count - count) throw CorruptDataError("stream of encoded rows has too many values");
    for (std::size_t index = 0; index < code_count; ++index, ++count)
      values[count] = static_cast<T>(get_value(count, codes[index]));
  }
  if (parser.is_inside_value()) throw CorruptDataError("stream of encoded rows ends inside a value");
  values.resize(count);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
