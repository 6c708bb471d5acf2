// How the operator's commands find the etcd of the cluster, and make their writes to it count.
#pragma once

#include <memory>

#include "cluster/provisioning/cluster_directory.h"
#include "etcd/client/etcd_client.h"

namespace dfamin {

struct OperatorEtcd {
  std::unique_ptr<EtcdClient> client;
  Generation generation;  ///< The latest one that a node has named. `client` may still reach another.
};

/// Asks all nodes at once for the voters. The client tries those of the latest history first, because a
/// cut-off minority can keep a quorum of an earlier etcd.
OperatorEtcd connect_to_etcd(const ClusterDirectory& directory);

/// Returns once a majority of the members has stored the cluster record of `etcd` as of this call, so that
/// every rebuild keeps it. Needs access only to etcd. Throws UnavailableError.
void await_cluster_publication(EtcdClient& etcd);

}  // namespace dfamin
