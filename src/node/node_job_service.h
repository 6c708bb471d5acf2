#pragma once

#include <memory>

#include "job/job_service.h"
#include "node/cluster_report.h"

namespace dfamin {

/// The services of `node`, and `reporter`, must outlive the result.
std::unique_ptr<JobService> create_job_service(const NodeContext& node, ClusterReporter& reporter);

}  // namespace dfamin
