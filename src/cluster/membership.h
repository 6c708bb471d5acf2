// A node's participation in the cluster: the only object of this module that a node process constructs.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>

#include "cluster/cluster_view.h"

namespace dfamin {

/// Supervises the node's etcd member if it has one, keeps the node registered, takes part in the coordinator
/// election, maintains etcd, and keeps the transport's peer addresses current. Owns the etcd keys under
/// "cluster/". Thread-safe.
class Membership {
 public:
  using ViewCallback = std::function<void(const std::shared_ptr<const ClusterView>& view)>;
  /// Destroying it unsubscribes and waits for a running callback. Must not outlive the Membership.
  using Subscription = std::shared_ptr<void>;

  /// Creates and locks the data directory. Does not wait for etcd, which may lack quorum for any time.
  /// `transport` must outlive this object.
  Membership(const NodeConfig& config, Transport& transport);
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

  /// Invokes `callback` with the current view before returning, and then after each change. Callbacks run one
  /// at a time. They must return quickly, and must not subscribe or unsubscribe.
  [[nodiscard]] Subscription subscribe(ViewCallback callback);

  /// Ends this node's term, if it has one, and lets all other nodes go first in elections for `hold_off`.
  /// Does not block.
  void resign_coordinator(std::chrono::milliseconds hold_off);

  /// Returns the latest report of every alive node. Nodes report every 2 s, or every node_count / 4 s if that
  /// is longer. Reads etcd at most once a second, and returns the previous result if that fails. For the
  /// coordinator and for status requests, not for all nodes at once.
  std::map<NodeId, NodeUsage> fetch_usage();

  /// Records that no stored data depends on the removed node any more, which lets `cluster remove` finish.
  /// Idempotent. Throws UnavailableError.
  void mark_drained(NodeId node_id);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace dfamin
