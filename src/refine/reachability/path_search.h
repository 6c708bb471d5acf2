#pragma once

#include "refine/reachability/local_search.h"

namespace dfamin {

/// Collective. A shortcut that gives each state one successor, and visits the whole path from each state of
/// the frontier in O(log(length)^2) exchanges.
///
/// The successor is the target on one symbol that leads away from the frontier, as in offsets and counters.
/// If that target is known to be visited, it is any other target, as in literals.
void visit_long_paths(const RefineContext& context, LocalSearch& search);

}  // namespace dfamin
