// Plain Moore rounds, in which each state reads the blocks of its targets. An input whose rows have nothing
// in common is usually stable after a few of them, which together cost less than its edge index. The
// fingerprints equal those that the index gives, so the choice does not affect the numbering
// (journal/moore-or-hopcroft.md).
#pragma once

#include "refine/context.h"
#include "refine/rounds/round_state.h"

namespace dfamin {

/// Whether the rows are dense, and the current round is one of the first. Equal on all ranks.
bool may_gather(const RefineContext& context);

/// Collective. Whether may_gather holds, and the last round changed many states for each that can still
/// split.
bool is_gather_profitable(const RefineContext& context, const RoundState& state);

/// Collective. Adds `state.changes` of all ranks to the fingerprints, and marks them as sent.
void gather_changes(const RefineContext& context, RoundState& state);

}  // namespace dfamin
