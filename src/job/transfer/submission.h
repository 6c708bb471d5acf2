#pragma once

#include "api/job_service.h"
#include "job/scheduler/status_poller.h"
#include "job/transfer/request_stores.h"

namespace dfamin {

/// Queues `job` if its parts cover all states, are the input that `options` identify and are readable, and it
/// fits the cluster. Returns an already sealed job of that input as is. Records a refusal in the job's
/// status.
Job seal_job(const NodeContext& node, StatusPoller& poller, RequestStores& stores, Job job,
             const SubmitOptions& options);

}  // namespace dfamin
