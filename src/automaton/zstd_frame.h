#pragma once

#include "base/buffer.h"

namespace dfamin {

/// Appends to `output` one standard zstd frame with the size and a checksum of `content`.
void compress_frame(ByteSpan content, int level, Bytes& output);

/// Returns the content of the frame `compressed`. Throws CorruptDataError, also if it exceeds `max_size`.
Bytes decompress_frame(ByteSpan compressed, std::size_t max_size);

}  // namespace dfamin
