// Jumps: the recorded values of each jump solve its equation on the output. The subblocks of a split of round
// r share the records of the jumps before round r, and the parameters of a jump in round r.
#pragma once

#include "verify/kernels/subblock_terms.h"

namespace dfamin::verify {

/// Collective. Sets the term of each subblock that is active in a jump of its round to its value.
void check_jumps(const Context& context, SubblockTerms& terms);

}  // namespace dfamin::verify
