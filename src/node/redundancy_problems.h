#pragma once

#include "node/audit_record.h"

namespace dfamin {

/// Returns sentences that say why a cluster with a quorum is not `fully_redundant`, and none if it is. May
/// wait for the coordinator.
std::vector<std::string> list_redundancy_problems(const NodeContext& context, const ClusterView& view,
                                                  const std::map<NodeId, NodeStatus>& statuses,
                                                  const AuditRecord& audit);

}  // namespace dfamin
