#pragma once

#include "job/job_service.h"
#include "job/node_context.h"

namespace dfamin {

/// Queues the job if its parts cover all states and it fits the cluster. Returns an already sealed job as is.
Job seal_job(const NodeContext& node, const std::string& name, const SubmitOptions& options);

}  // namespace dfamin
