// Light compression of arrays of fixed-size records, for messages, logs and per-state columns.
#pragma once

#include <cstdint>

#include "base/serialization.h"

namespace dfamin {

enum class RecordCoding : std::uint8_t {
  kCompact,  ///< For what only nodes of this release read. See journal/record-codec.md.
  kStable,   ///< For inputs and results. Larger and slower, but the clients of all releases read it.
};

/// Treats `records` as rows of `word_count` 32-bit words and codes each column by itself. A column of small,
/// constant, ascending or locally similar values shrinks; a random column grows by under 2%.
/// Requires that the size of `records` is a multiple of 4 * `word_count`, and 1 <= `word_count` <= 255.
Bytes encode_records(ByteSpan records, std::uint32_t word_count,
                     RecordCoding coding = RecordCoding::kCompact);

/// Derives `word_count` from the element type of a vector, buffer or span.
template <std::ranges::contiguous_range Records>
Bytes encode_records(const Records& records, RecordCoding coding = RecordCoding::kCompact) {
  using Record = std::ranges::range_value_t<Records>;
  constexpr std::size_t kWordSize = sizeof(std::uint32_t);
  static_assert(Serializable<Record> && sizeof(Record) % kWordSize == 0);
  return encode_records(std::as_bytes(std::span(records)), sizeof(Record) / kWordSize, coding);
}

/// The inverse of encode_records, with either coding. Throws CorruptDataError, also if the records exceed
/// `max_size` bytes.
Bytes decode_records(ByteSpan encoded, std::size_t max_size = SIZE_MAX);

}  // namespace dfamin
