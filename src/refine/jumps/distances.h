#pragma once

#include "refine/jumps/distance_equation.h"
#include "refine/jumps/state_depths.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the records of a kDistance jump. Continues from
/// `scope.context.checkpoint`, and saves its progress there, which requires that all rounds are committed.
/// It does not use `scope.partition`, and leaves `depths` as they were.
JumpColumns solve_distances(const JumpScope& scope, StateDepths& depths, DistanceEquation equation);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
