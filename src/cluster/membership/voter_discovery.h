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

  /// See Membership::record_job_submission. Returns whether the state has changed.
  bool record_use(Revision revision, std::int64_t use_time);

  /// A connected node adopts no peer's list, and drops a list that etcd never had, as after a restore of the
  /// cluster. Call it regularly. Throws UnavailableError.
  void observe_connection(bool is_connected, const ClusterView& view);

  /// Afterwards both nodes have the newer of their voter lists. Waits briefly; an unreachable peer is no
  /// error.
  void exchange_voters(const std::vector<NodeId>& peers);

  /// Decides between this node's history and those of other generations that peers have named. Of the
  /// histories whose voters could serve, the one with the latest use continues. Call it regularly. Throws
  /// UnavailableError.
  void choose_history();

  /// Those of the formation record, if the data directory and the peers have none as recent.
  VoterList get_latest_voters() const;

  /// The voters in the newest list of a peer that `view` has never had.
  std::vector<NodeAddress> list_unknown_peer_voters(const ClusterView& view) const;

  /// Adopts and saves the voters of a recovery.
  void replace_voters(VoterList voters);

  /// Writes the state file and the formation record if their content has changed.
  void save_state();
  /// Whether both files are of the generation of `revision`.
  bool is_generation_saved(Revision revision);

  struct State {
    std::string cluster_name;
    NodeId node_id = 0;
    VoterList voters;
    HighWaterMark high_water_mark;
    std::string registration_key;  ///< See EtcdGateway::set_required_key.
  };

 private:
  void disable_if_superseded(const ClusterView& view);
  [[noreturn]] void abandon_history(const std::string& evidence);
  bool has_member_data() const;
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
  VoterList newest_peer_voters_;                       // Adopted or not.
  std::map<std::int64_t, VoterList> other_histories_;  // By generation; since the last choose_history.
};

}  // namespace dfamin
