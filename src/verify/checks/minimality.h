// Minimality: the subblocks of each split of round r have equal signatures of round r - 2, and distinct ones
// of round r - 1. With the lineage and the jumps, that proves that no two output states are equivalent.
#pragma once

#include "verify/kernels/subblock_terms.h"

namespace dfamin::verify {

/// Collective. Requires check_lineage, check_traces and check_jumps.
void check_minimality(const Context& context, const Splits& splits, const SubblockTerms& terms);

}  // namespace dfamin::verify
