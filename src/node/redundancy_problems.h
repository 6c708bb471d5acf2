#pragma once

#include "node/audit_record.h"

namespace dfamin {

/// Returns sentences that say why a cluster with a quorum is not `fully_redundant`, and none if it is.
std::vector<std::string> list_redundancy_problems(const ClusterView& view,
                                                  const std::map<NodeId, NodeStatus>& statuses,
                                                  const AuditRecord& audit, const JobSnapshot& snapshot);

}  // namespace dfamin
