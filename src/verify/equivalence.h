#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// Collective. Checks exactly that `state_map` is a homomorphism from the reachable input states to the
/// output. Adds the checksum of the input rows and the digest of the output rows to Progress::totals.
void check_equivalence(const Context& context, std::span<const StateId> state_map);

}  // namespace dfamin::verify
