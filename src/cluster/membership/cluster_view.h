#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/node_config.h"
#include "etcd/client/etcd_client.h"

namespace dfamin {

/// A node that has registered at least once, or an absent initial voter, whose `incarnation` is 0.
struct NodeInfo {
  NodeAddress address;
  std::string zone;
  unsigned thread_count = 0;
  std::uint64_t memory_limit_bytes = 0;
  /// Random for each process. A node that only lost its lease returns with the same value.
  std::uint64_t incarnation = 0;
  std::string version;  ///< Of the program. Empty if the node has recorded none.
  /// The process holds its lease and has the cluster's version. A removed node may be alive: it then serves
  /// reads until it is drained.
  bool alive = false;
  /// The process holds its lease, but has another version. See upgrade.h.
  bool standby = false;
  /// An operator removed the node for good. It gets no new work or data, and its data must move elsewhere.
  bool removed = false;
  /// The node runs an etcd member. With hundreds of nodes that takes a noticeable share of a core.
  bool voter = false;
  /// Of the node's latest registration, which also follows each loss of its lease.
  Revision registration_revision = 0;
  /// The node is removed, and no stored data depends on it any more. Final.
  bool drained = false;
  /// The node is removed, and the operator has accepted the loss of the data that depends on it.
  bool data_loss_accepted = false;
  /// The node has stayed down, and counts in no majority until it returns. See retirement.h.
  bool retired = false;
  /// The node has taken part in the latest rebuild of etcd, and still has time to register with that. It gets
  /// no work yet, but it is not down.
  bool registering = false;

  bool is_member() const { return !removed && !retired; }
  bool has_lease() const { return alive || standby; }
  bool is_running() const { return alive || registering; }
  bool is_healthy() const { return alive && !removed; }
  bool operator==(const NodeInfo&) const = default;
};

/// One term of a coordinator.
struct Coordinator {
  NodeId node_id = 0;
  Revision fencing_token = 0;  ///< Increases with each term.

  /// A transaction with this condition fails once the term has ended.
  Compare get_fence() const;
  bool operator==(const Coordinator&) const = default;
};

struct RetirementRecord {
  /// The peak count of live members, rounded down to an odd number. No retirement leaves fewer members.
  std::size_t min_member_count = 0;
  std::set<NodeId> retired_nodes;  ///< May include nodes that have just returned.
  /// The peak count is one higher, so one node can be retired without a replacement.
  bool is_peak_even = false;

  bool operator==(const RetirementRecord&) const = default;
};

/// The membership at one etcd revision.
struct ClusterView {
  Revision revision = 0;  ///< 0 until the node has reached etcd.
  std::string version;    ///< Of the cluster. Empty until one is recorded.
  Revision version_revision = 0;
  std::map<NodeId, NodeInfo> nodes;
  std::vector<NodeAddress> pending_nodes;  ///< Added by an operator, and not started yet.
  std::set<NodeId> removed_nodes;          ///< Includes those that never registered.
  std::optional<Coordinator> coordinator;
  std::set<NodeId> desired_voters;  ///< The coordinator's choice; these nodes join etcd.
  Revision voters_revision = 0;     ///< Of the last change to the current or the desired voters.
  std::optional<RetirementRecord> retirement;

  /// In increasing order.
  std::vector<NodeId> get_healthy_node_ids() const;
  bool is_healthy(NodeId node_id) const;
  /// Whether the node is registered, pending or removed.
  bool has_node_id(NodeId node_id) const;
  /// Also true for a node that was removed before it registered.
  bool is_drained(NodeId node_id) const;
  /// Ignores removed and retired nodes.
  bool are_all_nodes_alive() const;
  std::size_t count_registering_nodes() const;
  bool is_coordinator(NodeId node_id) const { return coordinator && coordinator->node_id == node_id; }
};

}  // namespace dfamin
