#pragma once

#include "base/buffer.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Returns about the number of entries that the rows of a valid input `segment` take in the edge index, from
/// a sample of its pieces. A patch that sets many symbols can cause one for each.
std::uint64_t estimate_run_count(ByteSpan segment, const Shape& shape);

/// Returns about the most patches that the permuted rows of a valid input `segment` gain in the sorted sample
/// by which a job decides whether to renumber. That bounds the patches of an ordered copy.
std::uint64_t estimate_extra_patch_count(ByteSpan segment, const Shape& shape);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
