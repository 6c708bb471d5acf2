// Minimality: the subblocks of each split of round r have equal signatures of round r - 2, and distinct ones
// of round r - 1. With the lineage and the jumps, that proves that no two output states are equivalent.
#pragma once

#include "verify/checks/jumps.h"

namespace dfamin::verify {

/// Collective. `splits` and `jump_terms` are the results of check_lineage and check_jumps.
void check_minimality(const Context& context, const Splits& splits,
                      std::span<const std::uint64_t> trace_hashes, std::span<const JumpTerms> jump_terms);

}  // namespace dfamin::verify
