// The coding of scattered targets that releases before 0.5.0 wrote. Private to this module.
#pragma once

#include "base/serialization.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Throws CorruptDataError.
void decompress_cached_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
