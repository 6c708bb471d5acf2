// Reads the values of the targets of output rows. `is_selected`, of zeros and ones, and the results have one
// element per row of `batch`. The result for a row that is not selected is arbitrary.
#pragma once

#include "verify/kernels/row_sweep.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

inline std::uint64_t get_jump_value(JumpRecord& record, std::uint32_t /*argument*/) { return record.value; }

using JumpValueLookup = CheckedLookup<JumpRecord, OutputLayout, get_jump_value>;

/// Returns the value of each row's target on `symbol`.
Buffer<std::uint64_t> fetch_symbol_values(const JumpValueLookup& values, const RowBatch& batch,
                                          std::span<const std::uint32_t> is_selected, std::uint32_t symbol);

/// Returns the greatest value of each row's targets.
Buffer<std::uint64_t> fetch_greatest_values(const JumpValueLookup& values, const RowBatch& batch,
                                            std::span<const std::uint32_t> is_selected);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
