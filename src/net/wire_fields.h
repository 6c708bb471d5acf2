// Variable-length fields of collective messages. Readers throw CorruptDataError.
#pragma once

#include <fmt/core.h>

#include "base/varint.h"

namespace dfamin {

inline void append_varint(Bytes& output, std::uint64_t value) {
  constexpr std::size_t kMaxVarint64Size = 10;
  const std::size_t offset = output.size();
  output.resize(offset + kMaxVarint64Size);
  output.resize(write_varint(value, output.data() + offset) - output.data());
}

inline void append_sized_bytes(Bytes& output, ByteSpan bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

inline ByteSpan read_sized_bytes(ByteReader& reader) { return reader.read_bytes(read_varint(reader)); }

inline std::uint32_t read_index(ByteReader& reader, std::uint64_t limit) {
  const std::uint64_t index = read_varint(reader);
  if (index >= limit) throw CorruptDataError(fmt::format("index is {}, expected less than {}", index, limit));
  return static_cast<std::uint32_t>(index);
}

}  // namespace dfamin
