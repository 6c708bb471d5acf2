// The pseudo-random weights of the refinement's hashes. They depend on the input alone, so reruns number
// alike. The first attempt has fixed weights, against which patterns can be chosen to collide; the verifier
// then rejects it. Later attempts derive theirs from a SHA-256 hash of the input, so that any change to the
// patterns draws new weights.
#pragma once

#include "base/hash.h"
#include "refine/options.h"

namespace dfamin {

/// Returns independent values for different `index`. May cost a SHA-256 call.
Uint128 draw_weight(const RefineOptions& options, std::uint64_t index);

}  // namespace dfamin
