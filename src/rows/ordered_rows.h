// The vectorized path of the edge-list reader. Private to this module.
#pragma once

#include "rows/layout_readers.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Copies the longest prefix of `records` that consists of the whole rows of the states from `first_state`
/// on, in symbol order and with valid targets. Sets the `targets` of each such row and its sum of
/// hash_transition in `row_sums`, and returns the number of rows. May overwrite one more row, if `records`
/// has that many.
std::size_t copy_ordered_rows(std::span<const EdgeRecord> records, IdShape shape, StateId first_state,
                              StateId* targets, std::uint64_t* row_sums);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
