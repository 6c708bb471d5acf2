// A node's participation in the cluster: the only object of this module that a node process constructs.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>

#include "base/observable.h"
#include "cluster/membership/cluster_view.h"
#include "config/formation_record.h"
#include "etcd/client/mirror_snapshot.h"
#include "etcd/supervisor/etcd_import.h"

namespace dfamin {

/// Supervises the node's etcd member if it has one, keeps the node registered, takes part in the coordinator
/// election, maintains etcd, and keeps the transport's peer addresses current. Owns the etcd keys under
/// "cluster/" and "mirrored/cluster/". Thread-safe.
class Membership {
 public:
  /// The caller holds lock_node_directories. Does not wait for etcd, which may lack quorum for any time.
  /// `transport` must outlive this object. `has_stored_records` must not block: see VoterReport.
  Membership(
      const NodeConfig& config, Transport& transport,
      std::function<bool()> has_stored_records = [] { return false; });
  /// Deregisters the node and stops its etcd member.
  ~Membership();
  Membership(const Membership&) = delete;
  Membership& operator=(const Membership&) = delete;

  /// Its endpoints follow the voters.
  EtcdClient& get_etcd();
  std::uint64_t get_incarnation() const;

  /// Cached, never null, and stale while this node is cut off: safety must rest on Coordinator::get_fence.
  /// The view names this node as coordinator, or as alive, only if that holds for this process.
  std::shared_ptr<const ClusterView> get_view() const;

  /// Whether the node's lease was renewed within the failure timeout. False suggests that the node is cut off
  /// or that etcd has no quorum.
  bool is_connected() const;
  /// Whether this node reaches etcd, but not the peer ports of the voters.
  bool is_cut_off_from_peers() const;

  /// Whether this node is removed and drained. Final, and known without a quorum.
  bool is_drained() const;

  /// Known without a quorum. The revision is 0 if this node knows only its seeds.
  VoterList get_latest_voters() const;
  /// See VoterDiscovery::get_diverged_voters.
  VoterList get_diverged_voters() const;
  /// Of the etcd that this node uses, or waits for. Known without a quorum.
  EtcdHistory get_history() const;
  /// See VoterList::get_required_id_count. The node takes no records of a history that does not cover it.
  std::uint64_t get_required_id_count() const;

  /// Whether the node has seen writes that its etcd may lack, as after a rebuild. Anything in the node's
  /// memory may depend on them, so it must construct its services again.
  bool needs_restart() const;

  /// Makes this node the only voter of a new etcd with the content of `prepare_import`, and tells
  /// `peers`. The member starts with the restart of the node's services.
  void replace_etcd(const std::vector<NodeId>& peers, const ImportSource& prepare_import);

  /// Throws UnavailableError if the view lacks the `cluster add` of `node_id`. Does not block.
  void require_added_node(NodeId node_id);

  /// Both have the contract of Observable::subscribe. The view is updated before the mirror's subscribers
  /// run.
  [[nodiscard]] Subscription subscribe_to_view(Observable<ClusterView>::Callback callback);
  [[nodiscard]] Subscription subscribe_to_mirror(Observable<MirrorSnapshot>::Callback callback);

  /// The keys under kMirroredPrefix. Cached like the view.
  std::shared_ptr<const MirrorSnapshot> get_mirror() const;

  /// Ends this node's term, if it has one, and lets all other nodes go first in elections for `hold_off`.
  /// Does not block.
  void resign_coordinator(std::chrono::milliseconds hold_off);

  /// While it is withdrawn, the node holds no lease, and so counts as down. Does not block.
  void set_withdrawn(bool is_withdrawn);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace dfamin
