#pragma once

#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Whether neighboring rows share most of their targets, as those compiled from rules do. A
/// function of the automaton alone, so it may decide about block numbers.
bool has_shared_targets(const RefineContext& context);

/// Collective. Whether a pass over the rows that reads a word of each target misses the cache at most once a
/// row. Also a function of the automaton alone.
bool has_clustered_targets(const RefineContext& context);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
