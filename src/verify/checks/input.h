// Input: the checksum of the stored rows equals the one that was computed from the user's files.
#pragma once

#include "verify/kernels/expanded_rows.h"
#include "verify/kernels/row_sweep.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

inline void add_input_checksum(const Context& context, const RowPiece& piece) {
  context.progress.totals.rows.input_checksum += checksum_packed_rows(piece.first_state, piece.rows);
}

/// Every row has a term in the checksum, so this is also the coverage total of the input sweep.
inline void check_input_checksum(const Context& context, std::uint64_t checksum) {
  if (checksum != context.task.input_checksum)
    fail_check("the stored input has checksum {:016x}, expected {:016x}", checksum,
               context.task.input_checksum);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
