// Combines the membership with the status of all nodes.
#pragma once

#include "job/scheduler/status_poller.h"

namespace dfamin {

/// JobService::get_cluster_status has the contract.
nlohmann::json describe_cluster(const NodeContext& context, StatusPoller& poller);

}  // namespace dfamin
