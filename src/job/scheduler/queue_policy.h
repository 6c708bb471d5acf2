// Decides which waiting job starts, and which running ones yield to it. See docs/reference/scheduling.md.
#pragma once

#include <variant>

#include "job/scheduler/allocation.h"

namespace dfamin {

/// The nodes of `plan` are free.
struct StartJob {
  Job job;  ///< After expire_shortages.
  EpochPlan plan;
};

/// Frees the nodes with which the next decision starts `job`.
struct InterruptJobs {
  const Job* job = nullptr;
  std::vector<Job> requeued_jobs;  ///< With their new records.
  std::optional<StartJob> shrunk_job;
};

/// The reachable nodes lack the memory of `job`, even if it runs alone.
struct StallJob {
  Job job;  ///< After expire_shortages.
};

/// Changes only how a waiting job is ordered or shown.
struct UpdateWaitingJob {
  Job job;  ///< With its new record.
};

using QueueAction = std::variant<std::monostate, StartJob, InterruptJobs, StallJob, UpdateWaitingJob>;

/// Whether an epoch of this age has ended the deferral of its job. See JobRecord::deferred_at.
bool has_had_time_slice(const EpochAge& age);

/// Returns the next step, if any. The caller applies it and asks again, so a new coordinator can continue
/// after any write. No two epochs share a node.
QueueAction select_queue_action(const SchedulingState& state);

}  // namespace dfamin
