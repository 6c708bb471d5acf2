#pragma once

#include "refine/context.h"

namespace dfamin {

/// Collective. Extends `depths` (search_monitor.h) to all reachable states. See SaveTimer for `is_resumed`.
///
/// In a step each rank expands its frontier to closure over its own states, or until it has a batch of remote
/// targets, and one exchange delivers those. That takes an exchange per level. While many levels seem to
/// remain, the search tries *shortcuts* in turn: it visits whole trees (forest_search.h), it follows long
/// paths (path_search.h), and it moves clusters of states to single ranks (cluster_search.h). A shortcut only
/// visits states early, so its heuristics cannot lose a state. Ranks that share memory need not move states
/// (shared_search.h).
void search_by_levels(const RefineContext& context, std::span<std::uint32_t> depths, bool is_resumed);

}  // namespace dfamin
