#pragma once

#include "api/job_service.h"
#include "job/scheduler/status_poller.h"
#include "job/transfer/request_stores.h"

namespace dfamin {

/// Queues the job if its parts cover all states and are readable, and it fits the cluster. Returns an already
/// sealed job as is.
Job seal_job(const NodeContext& node, StatusPoller& poller, RequestStores& stores, const std::string& name,
             const SubmitOptions& options);

}  // namespace dfamin
