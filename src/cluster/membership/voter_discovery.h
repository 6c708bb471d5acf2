#pragma once

#include <atomic>
#include <mutex>

#include "cluster/membership/cluster_view.h"
#include "config/formation_record.h"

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

  /// A connected node adopts a peer's list only after the first recovery, and drops a list that etcd never
  /// had, as after a restore of the cluster. Call it regularly. Throws UnavailableError.
  void observe_connection(bool is_connected, const ClusterView& view);

  /// Afterwards both nodes have the newer of their voter lists. Waits briefly; an unreachable peer is no
  /// error.
  void exchange_voters(const std::vector<NodeId>& peers);

  /// Those of the formation record, if the data directory and the peers have none as recent.
  VoterList get_latest_voters() const;

  /// Adopts and saves the voters of a recovery.
  void replace_voters(VoterList voters);

  /// Writes the state file and the formation record if their content has changed.
  void save_state();

  struct State {
    std::string cluster_name;
    NodeId node_id = 0;
    VoterList voters;
    HighWaterMark high_water_mark;
  };

 private:
  void disable_if_superseded(const ClusterView& view);
  void observe_peer_voters(VoterList voters);
  State load_state() const;
  VoterList get_voters() const;
  void adopt_voters(VoterList voters, const std::set<NodeId>& departing_voters = {});

  const NodeConfig& config_;
  Transport& transport_;
  std::atomic<bool> is_connected_ = false;
  std::mutex save_mutex_;  // Guards the next two members.
  Revision recorded_revision_ = 0;
  State saved_state_;
  EtcdClient etcd_;
  mutable std::mutex mutex_;  // Guards the members below.
  VoterList recorded_voters_ = read_recorded_voters(config_);
  VoterList voters_{.revision = -1};
  VoterList newest_peer_voters_;  // Adopted or not.
};

}  // namespace dfamin
