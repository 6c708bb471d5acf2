#pragma once

#include "refine/rounds/round_state.h"

namespace dfamin {

/// Collective. Sends the unsent changes of `state` to their subscribers, which add them to their
/// fingerprints, and `state.holdings` to the owners of the new blocks.
void propagate_changes(RoundState& state);

}  // namespace dfamin
