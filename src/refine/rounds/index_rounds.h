// Rounds on the edge index, with Hopcroft's smaller-half rule.
//
// They visit only the transitions into states that the last round renumbered, and never renumber the largest
// subblock of a block. The total work is O(transitions * log(states)), whatever the number of rounds.
#pragma once

#include "refine/index/edge_index.h"
#include "refine/rounds/round_sequence.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Runs all remaining rounds, commits them, and returns the stable partition. `get_partition` is
/// collective, and returns the partition after the rounds so far. `indexes` may hold those of an earlier
/// epoch.
Partition run_index_rounds(RoundSequence& rounds, absl::FunctionRef<Partition()> get_partition,
                           std::vector<EdgeIndex>& indexes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
