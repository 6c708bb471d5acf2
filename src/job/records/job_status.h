#pragma once

#include "job/records/job_mirror.h"

namespace dfamin {

/// Returns the object that JobService::get_status describes. `snapshot` has the other jobs of the queue.
nlohmann::json describe_job(const Job& job, const JobSnapshot& snapshot);

}  // namespace dfamin
