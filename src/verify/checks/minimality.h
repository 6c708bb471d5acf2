// Minimality: the subblocks of each split of round r have equal signatures of round r - 2, and distinct ones
// of round r - 1. With the lineage and the jumps, that proves that no two output states are equivalent.
#pragma once

#include "verify/kernels/row_sweep.h"
#include "verify/kernels/subblock_terms.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective. Also runs the remaining checks of `sweeps`, which must have those of the traces and jumps.
void check_minimality(const Context& context, const Splits& splits, const SubblockTerms& terms,
                      OutputSweeps& sweeps);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
