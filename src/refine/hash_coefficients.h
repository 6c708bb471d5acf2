// The pseudo-random coefficients of the refinement's hashes. They depend on the input alone, so reruns number
// alike. The first attempt has fixed coefficients, against which patterns can be chosen to collide; the
// verifier then rejects it. Later attempts derive theirs from a SHA-256 hash of the input, so that any change
// to the patterns draws new coefficients.
#pragma once

#include "base/hash.h"
#include "refine/options.h"

namespace dfamin {

/// Returns independent values for different `index`. May cost a SHA-256 call.
Uint128 draw_hash_coefficient(const RefineOptions& options, std::uint64_t index);

}  // namespace dfamin
