// Gives slow nodes less work, since every exchange waits for the slowest. See journal/waiting.md.
#pragma once

#include "job/scheduler/planning.h"
#include "job/worker/worker_report.h"

namespace dfamin {

/// Sets `plan.shard_weights` from `speeds`. A participant without a
/// speed counts as a fast one.
void assign_weights(EpochPlan& plan, const std::map<NodeId, NodeSpeed>& speeds);

/// Measures the speeds of the participants, which must be idle. Returns nothing if a job of `shape` would be
/// too short to repay the delay.
std::map<NodeId, NodeSpeed> measure_speeds(Transport& transport, const EpochPlan& plan, const Shape& shape);

}  // namespace dfamin
