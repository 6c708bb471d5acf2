// The cluster has one version at a time, and only the nodes of that version are alive. Any other node is on
// standby: it runs its etcd member, but computes, writes and deletes nothing (docs/reference/upgrades.md).
#pragma once

#include "cluster/membership/registration.h"

namespace dfamin {

/// Whether the cluster should advance to `version`: it is newer, a majority of the nodes run it, and no node
/// of the cluster's version runs any more, other than drained ones.
bool is_upgrade_due(const ClusterView& view, const std::string& version);

/// Advances the cluster to this node's version if that is due. Throws UnavailableError.
void upgrade_cluster(const MembershipContext& context);

}  // namespace dfamin
