// The blocks of RecordCoding::kCompact: patched frame of reference, in bit planes.
#pragma once

#include "base/serialization.h"

namespace dfamin {

inline constexpr std::size_t kPlaneBlockSize = 256;
/// A column of a block takes at most this many bytes beyond 4 for each value.
inline constexpr std::size_t kMaxBlockOverhead = 18;
/// The encoder may overwrite this many bytes after its output.
inline constexpr std::size_t kBlockPaddingSize = 64;

/// `records` have `word_count` 32-bit words each. Returns the end of the output.
std::byte* encode_plane_blocks(ByteSpan records, std::size_t word_count, std::byte* output);

/// Fills `words`. Throws CorruptDataError.
void decode_plane_blocks(ByteReader& reader, std::size_t word_count, std::span<std::uint32_t> words);

}  // namespace dfamin
