#pragma once

#include "refine/bitmap.h"
#include "refine/sweep_structures.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the states of this rank that are reachable from the start, by LocalIndex. If
/// `context.checkpoint` has not finished this phase, finishes it and commits Phase::kRounds.
Bitmap find_reachable_states(const RefineContext& context, SweepStructures& structures);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
