#pragma once

#include "refine/jumps/jump_scope.h"
#include "refine/jumps/state_depths.h"

namespace dfamin {

/// Collective. Returns the records of a kDistance jump, by LocalIndex.
///
/// The depth of a block is the least depth of its members. The blocks that the last round produced are the
/// *sources*, and send their depth and a tag backward. A state on a shortest path from the start to a source
/// thus gets its own depth as its length, and no detour through a shallow state can offer more. A block
/// refuses lengths below its own depth, so the values do not spread from the shallow states to all their
/// predecessors.
Buffer<JumpRecord> compute_distances(const JumpScope& scope, StateDepths& depths);

}  // namespace dfamin
