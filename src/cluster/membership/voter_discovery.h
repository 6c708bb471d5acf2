#pragma once

#include <atomic>
#include <mutex>

#include "cluster/membership/cluster_view.h"

namespace dfamin {

/// Keeps an EtcdClient pointed at the current voters, which may all have been replaced since the node was
/// configured. A node learns them from the view, from its state file or from a peer. The state file also
/// preserves the client's high-water mark across restarts. Thread-safe.
class VoterDiscovery {
 public:
  /// Throws InvalidInputError if the data directory belongs to another node or cluster.
  VoterDiscovery(const NodeConfig& config, Transport& transport);
  ~VoterDiscovery();

  EtcdClient& get_etcd() { return etcd_; }

  /// The current and the desired voters, in an order that differs between nodes.
  std::vector<NodeId> list_voter_ids() const;

  void observe_view(const ClusterView& view);

  /// Afterwards both nodes have the newer of their voter lists. Waits briefly; an unreachable peer is no
  /// error.
  void exchange_voters(const std::vector<NodeId>& peers);

  /// Writes the state file if its content has changed. Calls must not overlap.
  void save_state();

  struct VoterList {
    Revision revision = 0;
    std::vector<NodeAddress> addresses;
  };

 private:
  struct State {
    VoterList voters;
    HighWaterMark high_water_mark;
  };

  State load_state() const;
  VoterList get_voters() const;
  void adopt_voters(VoterList voters);

  const NodeConfig& config_;
  Transport& transport_;
  State saved_state_;
  EtcdClient etcd_;
  mutable std::mutex mutex_;  // Guards voters_.
  VoterList voters_{.revision = -1};
};

}  // namespace dfamin
