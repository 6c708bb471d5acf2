// The coding of targets that may equal or be near an earlier one, but have no other structure.
#pragma once

#include "base/serialization.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

void compress_scattered_targets(std::span<const std::uint32_t> targets, ByteWriter& writer);
void decompress_scattered_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
