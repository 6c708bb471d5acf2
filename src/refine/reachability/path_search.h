#pragma once

#include "refine/index/forward_edges.h"
#include "refine/reachability/search_state.h"

namespace dfamin {

/// Collective. Gives each state one successor, and visits the whole path of unvisited states that starts at
/// each state of the frontier, in O(log(length)^2) exchanges.
///
/// Even attempts follow the symbol that most often leads from the frontier to an unvisited state, which
/// suits counters and two-way chains. Odd ones follow the target of lowest in-degree, which suits literals.
void visit_long_paths(const RefineContext& context, const ForwardEdges& edges, std::uint32_t attempt,
                      SearchState& search);

}  // namespace dfamin
