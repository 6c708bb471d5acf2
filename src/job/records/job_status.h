#pragma once

#include "job/records/job_mirror.h"
#include "job/records/part_table.h"

namespace dfamin {

/// Returns the object that JobService::get_status describes. `snapshot` has the other jobs of the queue.
nlohmann::json describe_job(const Job& job, const JobSnapshot& snapshot, double now = get_unix_time());

void add_upload_progress(const UploadProgress& upload, nlohmann::json& status);

}  // namespace dfamin
