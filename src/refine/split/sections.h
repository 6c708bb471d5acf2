// Messages that consist of several arrays of records, each compressed by itself.
#pragma once

#include "base/record_codec.h"
#include "net/wire_fields.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

void append_section(Bytes& message, const std::ranges::contiguous_range auto& records) {
  if (records.empty()) return append_varint(message, 0);
  append_sized_bytes(message, encode_records(records));
}

/// Like read_sized_bytes, but returns no bytes at the end of a message.
inline ByteSpan read_optional_bytes(ByteReader& reader) {
  return reader.get_remaining().empty() ? ByteSpan() : read_sized_bytes(reader);
}

/// The sections after the end of a message are empty. Throws CorruptDataError.
template <Serializable Record>
void read_section(ByteReader& reader, Buffer<Record>& records) {
  const ByteSpan section = read_optional_bytes(reader);
  records = section.empty() ? Buffer<Record>() : decode_records(section).reinterpret_as<Record>();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
