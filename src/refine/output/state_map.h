#pragma once

#include "refine/context.h"
#include "refine/partition.h"

namespace dfamin {

/// Collective. Numbers the blocks of the final `partition` in order of their smallest member. Stores the
/// state map and the lineage, commits Phase::kOutput, and returns the state map of this rank's states.
Buffer<StateId> write_state_map(const RefineContext& context, const Partition& partition);

}  // namespace dfamin
