#pragma once

#include "job/records/job_record.h"

namespace dfamin {

/// Returns the object that JobService::get_status describes.
nlohmann::json describe_job(const Job& job);

}  // namespace dfamin
