#pragma once

#include "refine/bitmap.h"
#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the states of this rank that are reachable from the start, by LocalIndex. If
/// `context.checkpoint` has not finished this phase, finishes it and commits Phase::kRounds.
Bitmap find_reachable_states(const RefineContext& context);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
