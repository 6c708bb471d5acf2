// The vectorized path of the edge-list reader. Private to this module.
#pragma once

#include <optional>

#include "rows/layout_readers.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// If `records` have one source, the symbols 0, 1, 2, ... and targets below `state_count`, and as many
/// `targets` are all kNoState, sets those and returns their sum of hash_transition. Otherwise changes
/// nothing.
std::optional<std::uint64_t> copy_ordered_row(std::span<const EdgeRecord> records, StateCount state_count,
                                              StateId* targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
