// Combines the membership with the status of all nodes.
#pragma once

#include "job/scheduler/status_poller.h"

namespace dfamin {

/// Adds the nodes of the hosts file and of `cluster add` that have neither registered nor been removed.
void add_unregistered_nodes(const NodeConfig& config, ClusterView& view);

/// JobService::get_cluster_status has the contract.
nlohmann::json describe_cluster(const NodeContext& context, StatusPoller& poller, bool lacks_member_quorum);

}  // namespace dfamin
