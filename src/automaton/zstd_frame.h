#pragma once

#include "base/buffer.h"

namespace dfamin {

/// kBrief takes half the time, and suits bytes that are skewed but seldom form repeated strings.
enum class MatchSearch : std::uint8_t { kFull, kBrief };

/// Appends to `output` one standard zstd frame with the size and a checksum of `content`.
void compress_frame(ByteSpan content, int level, Bytes& output, MatchSearch search = MatchSearch::kFull);

/// Returns the content of the frame `compressed`. Throws CorruptDataError, also if it exceeds `max_size`.
Bytes decompress_frame(ByteSpan compressed, std::size_t max_size);

}  // namespace dfamin
