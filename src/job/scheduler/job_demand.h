#pragma once

#include "job/records/job_record.h"
#include "job/scheduler/capacity.h"

namespace dfamin {

/// Enters `estimate` in `job`, for the scheduler and for later admissions.
inline void record_demand(const ResourceEstimate& estimate, const ClusterView& view, JobSpecification& job) {
  job.memory_bytes = estimate.memory_bytes;
  job.in_memory_bytes = estimate.in_memory_bytes;
  job.storage_bytes = estimate.storage_bytes;
  const DiskDemand disk = get_required_disk(estimate, view);
  job.extra_storage_bytes = disk.extra_stored_bytes;
  job.scratch_bytes = disk.scratch_bytes;
}

}  // namespace dfamin
