#pragma once

#include <atomic>
#include <mutex>

#include "base/clock.h"
#include "cluster/membership/cluster_view.h"
#include "config/formation_record.h"

namespace dfamin {

/// Keeps an EtcdClient pointed at the current voters, which may all have been replaced since the node was
/// configured. A node learns them from the view, from its state file or from a peer. Thread-safe.
class VoterDiscovery {
 public:
  /// Throws InvalidInputError if the data directory belongs to another node or cluster.
  VoterDiscovery(const NodeConfig& config, Transport& transport);
  ~VoterDiscovery();

  EtcdClient& get_etcd() { return etcd_; }

  /// The current and the desired voters, in an order that differs between nodes.
  std::vector<NodeId> list_voter_ids() const;
  /// That of those voters. The client refuses an etcd that lacks it.
  EtcdHistory get_history() const { return get_voters().history; }
  /// See VoterList.
  std::uint64_t get_required_id_count() const { return get_voters().get_required_id_count(); }
  /// Whether the client accepts an etcd of `history`.
  bool accepts_history(const EtcdHistory& history) const;

  void observe_view(const ClusterView& view, const EtcdHistory& history);

  /// A connected node adopts only a peer's list of a later generation, and drops a list that etcd never had,
  /// as after a restore of the cluster. Call it regularly. Throws UnavailableError.
  void observe_connection(bool is_connected, const ClusterView& view);

  /// Afterwards both nodes have the newer of their voter lists. Waits briefly; an unreachable peer is no
  /// error.
  void exchange_voters(const std::vector<NodeId>& peers);

  /// The newest list that this node has heard of, adopted or not.
  VoterList get_newest_voters() const;
  /// Those of the formation record, if the data directory and the peers have none as recent.
  VoterList get_latest_voters() const;
  /// The voters of a fork that a peer has recently named, if both histories have changed their members, one
  /// is an automatic rebuild that lacks a change of the other, one is a recovery of an earlier release
  /// that the other has not joined, or one was upgraded from before a growth of the other.
  VoterList get_diverged_voters() const;

  /// Adopts and saves `voters`, whose etcd lacks writes that this node may have seen.
  void switch_history(VoterList voters);
  /// See Membership::needs_restart.
  bool needs_restart();

  /// Writes the state file and the formation record if their content has changed.
  void save_state();
  /// Whether both files have the history of the voters, or only a read-only disk prevents that.
  bool is_history_saved() const;

  struct State {
    std::string cluster_name;
    NodeId node_id = 0;
    VoterList voters;
    /// Unused, but releases up to 0.4.0 do not start without it, and an upgrade can be reverted.
    nlohmann::json high_water_mark = {{"cluster_id", 0}, {"revision", 0}};
  };

 private:
  void observe_peer_voters(VoterList voters);
  void end_history();
  State load_state() const;
  VoterList get_voters() const;
  void adopt_voters(VoterList voters, const std::set<NodeId>& departing_voters = {});

  const NodeConfig& config_;
  Transport& transport_;
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> has_switched_history_ = false;
  std::mutex save_mutex_;  // Serializes save_state, and guards the next member.
  bool has_recorded_formation_ = false;
  State saved_state_;  // Written under both mutexes.
  EtcdClient etcd_;
  mutable std::mutex mutex_;  // Guards the members below.
  VoterList recorded_voters_ = read_recorded_voters(config_);
  VoterList voters_{.revision = -1};
  VoterList newest_peer_voters_;
  VoterList diverged_voters_;
  Clock::time_point divergence_expiry_time_;
};

}  // namespace dfamin
