#pragma once

#include "refine/search/depth_search.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Finishes a `search` with DepthGoal::kAny. Its steps take an exchange a level, so while many
/// levels seem to remain, this gives it forests and groups in turn.
void search_with_shortcuts(const RefineContext& context, DepthSearch& search);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
