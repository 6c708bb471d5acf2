#pragma once

#include "refine/jumps/jump_scope.h"
#include "refine/jumps/state_depths.h"

namespace dfamin {

/// Collective. Returns the records of a kDistance jump, by LocalIndex.
///
/// The depth of a block is the least depth of its members. The blocks that the last round produced are the
/// *sources*, and send their depth and number backward. A state on a shortest path from the start to a source
/// thus gets its own depth as its length, and no detour through a shallow state can offer more. A block
/// accepts only lengths above its own depth, so the values stop at the shallow states, which have most of the
/// predecessors. With `accepts_own_depth`, they pass those too, at a higher cost.
Buffer<JumpRecord> compute_distances(const JumpScope& scope, StateDepths& depths, bool accepts_own_depth);

}  // namespace dfamin
