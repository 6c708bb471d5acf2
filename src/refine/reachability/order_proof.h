#pragma once

#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the lowest state that is not the start and has no transition from the start or from a
/// lower state, or `state_count` if there is none. By induction, all states below the result are reachable.
/// Compilers number states in order of discovery, so for their output this one pass replaces the search.
StateId find_first_unproved_state(const RefineContext& context);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
