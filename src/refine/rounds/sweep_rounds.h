// Rounds as forward sweeps over the delta rows, with closures and path hashes.
//
// Every round reads all rows, so these rounds need no edge index, and suit an input only as long as few of
// them remain. The remainder of a block always retains its number, so nothing lists the members of a block.
#pragma once

#include "refine/rounds/round_sequence.h"
#include "refine/sweep_structures.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Runs rounds while SweepStructures::allows_sweep_round holds, commits them, and returns the
/// partition after them. `get_partition` is collective, and returns the partition after the rounds so far.
Partition run_sweep_rounds(RoundSequence& rounds, SweepStructures& structures,
                           absl::FunctionRef<Partition()> get_partition);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
