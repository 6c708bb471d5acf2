#pragma once

#include "refine/jumps/state_depths.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the distances from the start. Continues from `context.checkpoint`, and saves its
/// progress there, which requires that all rounds are committed. See SaveTimer for `is_resumed`, and
/// DepthSearch for `spare_bytes`.
StateDepths compute_exact_depths(const RefineContext& context, bool is_resumed, std::uint64_t spare_bytes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
