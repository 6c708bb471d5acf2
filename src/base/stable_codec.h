// The blocks of RecordCoding::kStable. The functions are as in plane_codec.h.
#pragma once

#include "base/serialization.h"

namespace dfamin {

inline constexpr std::size_t kStableBlockSize = 128;

std::byte* encode_stable_blocks(ByteSpan records, std::size_t word_count, std::byte* output);
void decode_stable_blocks(ByteReader& reader, std::size_t word_count, std::span<std::uint32_t> words);

}  // namespace dfamin
