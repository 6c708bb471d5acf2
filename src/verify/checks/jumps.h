// Jumps: the recorded values of each jump solve its equation on the output. The subblocks of a split of round
// r share the records of the jumps before round r, and the parameters of a jump in round r.
#pragma once

#include "verify/kernels/row_sweep.h"
#include "verify/kernels/subblock_terms.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective. Sets the term of each subblock that is active in a jump of its round to its value.
void add_jump_checks(const Context& context, SubblockTerms& terms, OutputSweeps& sweeps);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
