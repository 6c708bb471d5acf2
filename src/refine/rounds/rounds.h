// Partition refinement in Moore's synchronized rounds, with Hopcroft's smaller-half rule.
//
// The simplest correct model: in each round, split every block by the blocks of its members' targets, until
// no block splits. This engine computes the same partition after each round, but visits only the transitions
// into states that the last round renumbered, and it never renumbers the largest subblock of a block. The
// total work is O(transitions * log(states)), whatever the number of rounds.
#pragma once

#include "refine/bitmap.h"
#include "refine/context.h"
#include "refine/index/edge_index.h"
#include "refine/partition.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Continues from the rounds in `context.checkpoint`, and returns the coarsest stable partition
/// of the reachable states. `indexes` may hold those of an earlier epoch.
Partition run_rounds(const RefineContext& context, const Bitmap& is_reachable,
                     std::vector<EdgeIndex>& indexes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
