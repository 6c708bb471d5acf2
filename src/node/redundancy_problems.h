#pragma once

#include "node/audit_record.h"

namespace dfamin {

/// Returns a clause that says why the wide copies may be incomplete, or an empty string. Only the coordinator
/// knows, and `query_coordinator` gets its ID.
std::string find_wide_copy_problem(const ClusterView& view,
                                   const std::function<std::string(NodeId)>& query_coordinator);

/// Returns sentences that say why a cluster with a quorum is not `fully_redundant`, and none if it is. May
/// wait for the coordinator.
std::vector<std::string> list_redundancy_problems(const NodeContext& context, const ClusterView& view,
                                                  const std::map<NodeId, NodeStatus>& statuses,
                                                  const AuditRecord& audit);

}  // namespace dfamin
