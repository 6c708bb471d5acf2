#pragma once

#include "refine/context.h"
#include "refine/sweep/sweep_graph.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the lowest state that is not the start and has no transition from the start or from a
/// lower state, or `state_count` if there is none. By induction, all states below the result are reachable.
/// Compilers number states in order of discovery, so for their output this one pass replaces the search.
StateId find_first_unproved_state(const RefineContext& context);

/// Collective. The same result in one sweep and two exchanges, without decoding a row.
StateId find_first_unproved_state(const RefineContext& context, const SweepGraph& graph);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
