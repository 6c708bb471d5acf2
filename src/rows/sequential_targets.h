// The coding of targets from a few interleaved ascending sequences. A search of the automaton numbers them
// so: the successors of a state get consecutive numbers, and a row has those of itself and of a few other
// states.
#pragma once

#include "base/serialization.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

void compress_sequential_targets(std::span<const std::uint32_t> targets, ByteWriter& writer);
void decompress_sequential_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
