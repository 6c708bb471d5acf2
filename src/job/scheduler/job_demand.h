#pragma once

#include "job/records/job_record.h"
#include "job/scheduler/capacity.h"

namespace dfamin {

/// Enters `estimate` in `job`, for the scheduler and for later admissions.
inline void record_demand(const ResourceEstimate& estimate, const ClusterView& view, JobSpecification& job) {
  const DiskDemand disk = get_required_disk(estimate, view);
  job.set_demand({estimate.memory_bytes, estimate.in_memory_bytes, estimate.storage_bytes,
                  disk.extra_stored_bytes, disk.scratch_bytes});
}

}  // namespace dfamin
