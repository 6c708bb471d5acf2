// A merge sort for a bucket that does not fit in memory.
#pragma once

#include "refine/index/paged_buckets.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Calls `visit` with each value of `content` in ascending order, and holds about `max_value_count` of them
/// at once. Returns false, without a call, if `space` refuses a write. Throws ScratchError.
bool visit_sorted_values(const BucketContent& content, std::size_t max_value_count, ScratchSpace* space,
                         absl::FunctionRef<void(RunKey)> visit);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
