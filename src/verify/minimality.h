#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// Collective. Checks that the lineage and the jumps prove that no two output states are equivalent: the
/// parts of each split of round r have equal signatures of round r - 2 and distinct ones of round r - 1.
void check_minimality(const Context& context);

}  // namespace dfamin::verify
