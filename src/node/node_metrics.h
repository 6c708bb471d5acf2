#pragma once

#include "api/job_service.h"
#include "job/node_context.h"

namespace dfamin {

/// Uses only local state, except that the coordinator also reads the progress of running and stalled jobs.
std::vector<MetricSample> collect_node_metrics(const NodeContext& node, bool lacks_member_quorum);

}  // namespace dfamin
