#pragma once

#include <memory>

#include "api/job_service.h"
#include "job/publication/write_barrier.h"
#include "job/scheduler/status_poller.h"

namespace dfamin {

/// The services of `node`, and the other arguments, must outlive the result.
std::unique_ptr<JobService> create_job_service(const NodeContext& node, StatusPoller& status_poller,
                                               WriteBarrier& write_barrier);

}  // namespace dfamin
