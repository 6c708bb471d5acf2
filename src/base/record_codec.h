// Light compression of arrays of fixed-size records, for messages, logs and per-state columns.
#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace dfamin {

/// Treats `records` as rows of `word_count` 32-bit words and codes each column by itself. A column of small,
/// constant, ascending or locally similar values shrinks; a random column grows by under 2%.
/// Requires that the size of `records` is a multiple of 4 * `word_count`, and 1 <= `word_count` <= 255.
Bytes encode_records(ByteSpan records, std::uint32_t word_count);

/// The inverse of encode_records. Throws CorruptDataError.
Bytes decode_records(ByteSpan encoded);

}  // namespace dfamin
