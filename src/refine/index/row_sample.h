#pragma once

#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Whether neighboring rows share most of their targets, as those compiled from rules do. A
/// function of the automaton alone, so it may decide about block numbers.
bool has_shared_targets(const RefineContext& context);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
