// Traces: each digit of each output state's trace follows from the state's label, its earlier digits and
// those of its targets (automaton/trace.h). The subblocks of a split after round 0 share their trace hash.
#pragma once

#include "verify/kernels/row_sweep.h"
#include "verify/kernels/subblock_terms.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective. Sets the term of each subblock of round 0 to its trace hash.
void add_trace_check(const Context& context, SubblockTerms& terms, OutputSweeps& sweeps);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
