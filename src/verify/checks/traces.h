#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// Collective. Checks that each digit of each output state's trace follows from the state's label, its
/// earlier digits and those of its targets (automaton/trace.h). Equivalent states then have equal traces.
/// Returns the trace hash of each local output state, or nothing if there were no hash rounds.
Buffer<std::uint64_t> check_traces(const Context& context);

}  // namespace dfamin::verify
