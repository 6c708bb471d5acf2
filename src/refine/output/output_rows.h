#pragma once

#include "refine/output/state_map.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Stores the output rows that `context.checkpoint` lacks, and commits Phase::kVerification.
///
/// Output states are numbered by their smallest member, so the representatives in one input chunk become
/// consecutive output rows. Each chunk is therefore an independent PieceTask.
void write_output_rows(const RefineContext& context, StateMap state_map);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
