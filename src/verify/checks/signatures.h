// Minimality: the subblocks of each split of round r have equal signatures of round r - 1, and distinct ones
// of round r. The signature of round r is the label, block_{r-1} of each target, and result_r.
#pragma once

#include "verify/kernels/distinct_keys.h"
#include "verify/kernels/row_walk.h"
#include "verify/kernels/signature_piece.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Adds the signatures of all subblocks of `piece` to the totals and to `keys`, and checks the equations of
/// each state up to its last subblock. `walk` is that of its rows, and `handles` those of its
/// request_ancestors. Not collective.
void add_signatures(const Context& context, const SignaturePiece& piece, const RowWalk& walk,
                    const AncestorForest& forest, std::span<const NodeHandle> handles, DistinctKeys& keys);

/// Collective. `totals` are those of all ranks, after all pieces.
void check_signatures(const Context& context, const Totals& totals, DistinctKeys& keys);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
