// Partition refinement in synchronized rounds.
//
// The simplest correct model is Moore's: in each round, split every block by the blocks of its members'
// targets, until no block splits. Each round here does at least that. A large input with shared targets
// starts with sweep rounds (sweep_rounds.h). Other inputs, and those that many sweep rounds do not finish,
// take index rounds (index_rounds.h).
#pragma once

#include "refine/bitmap.h"
#include "refine/certificate/certificate_recorder.h"
#include "refine/index/edge_index.h"
#include "refine/partition.h"
#include "refine/sweep_structures.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Continues from the rounds in `context.checkpoint`, and returns the coarsest stable partition
/// of the reachable states. `indexes` may hold those of an earlier epoch. `recorder` gets the records of all
/// rounds.
Partition run_rounds(const RefineContext& context, const Bitmap& is_reachable, SweepStructures& structures,
                     std::vector<EdgeIndex>& indexes, CertificateRecorder& recorder);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
