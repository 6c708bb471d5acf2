#pragma once

#include "refine/index/forward_edges.h"

namespace dfamin {

/// Collective. Extends `depths` (search_monitor.h) to all reachable states. Requires shared memory.
///
/// Any rank expands any state, and claims its targets in one bitmap. So ranks wait for each other only to
/// redistribute their queues, a number of times that does not depend on the automaton's depth.
void search_shared_memory(const RefineContext& context, const ForwardEdges& edges,
                          std::span<std::uint32_t> depths, bool is_resumed);

}  // namespace dfamin
