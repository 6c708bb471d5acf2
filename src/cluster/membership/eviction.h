// What the expiry of a lease would do later. A mistake costs only time: a live node registers or campaigns
// again. Both functions throw UnavailableError.
#pragma once

#include "cluster/membership/cluster_view.h"

namespace dfamin {

/// Has no effect if the term of `coordinator` has ended.
void end_term(EtcdClient& etcd, const Coordinator& coordinator);

/// Makes `node_ids` unhealthy in all views, unless the term of the coordinator of `view` has ended. If they
/// include that coordinator, ends its term too.
void mark_nodes_down(EtcdClient& etcd, const ClusterView& view, std::span<const NodeId> node_ids);

}  // namespace dfamin
