// Voters that are rolled back to before a change of the members can be a quorum of their own. When a peer
// names a change that this node's etcd lacks in a linearizable read, that etcd is such a fork, and is given
// up. Its jobs are in the record stores, from which the other history adopts them.
#pragma once

#include "cluster/membership/voter_discovery.h"

namespace dfamin {

class ForkDetector {
 public:
  ForkDetector(const NodeConfig& config, VoterDiscovery& discovery)
      : config_(config), discovery_(discovery) {}

  /// Must be called regularly, and calls must not overlap.
  void detect_fork(bool is_connected);

 private:
  std::optional<EtcdHistory> fetch_history(bool has_member) const;

  const NodeConfig& config_;
  VoterDiscovery& discovery_;
  EtcdHistory confirmed_history_;
};

}  // namespace dfamin
