#pragma once

#include "base/buffer.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Returns about the number of entries that the rows of a valid input `segment` take in the edge index, from
/// a sample of its pieces. A patch that sets many symbols can cause one for each.
std::uint64_t estimate_run_count(ByteSpan segment, const Shape& shape);

/// Returns about the patches that the permuted or scattered rows of a valid input `segment` gain in a sample
/// of one in kSampleSpacing. That predicts the patches after a renumbering, and bounds those of an ordered
/// copy.
std::uint64_t estimate_extra_patch_count(ByteSpan segment, const Shape& shape);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
