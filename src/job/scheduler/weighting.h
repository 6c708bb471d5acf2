// Gives slow nodes less work, since every exchange waits for the slowest. See journal/waiting.md.
#pragma once

#include "job/scheduler/planning.h"

namespace dfamin {

/// Sets `plan.shard_weights` from `speeds`, which are per thread and in any unit. A participant without a
/// speed counts as a fast one.
void assign_weights(EpochPlan& plan, const std::map<NodeId, double>& speeds);

/// Measures the speeds of the participants, which must be idle. Returns nothing if a job of `shape` would be
/// too short to repay the delay.
std::map<NodeId, double> measure_speeds(Transport& transport, const EpochPlan& plan, const Shape& shape);

}  // namespace dfamin
