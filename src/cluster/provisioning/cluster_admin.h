#pragma once

#include "cluster/membership/cluster_view.h"
#include "cluster/provisioning/operator_etcd.h"

namespace dfamin {

/// Changes the nodes of a running cluster, with the operator's credentials. Methods throw UnavailableError if
/// no majority of the members stores the change, and InvalidInputError for a request that cannot be met. They
/// outlast a rebuild of etcd.
class ClusterAdmin {
 public:
  explicit ClusterAdmin(ClusterDirectory directory,
                        std::function<void(EtcdClient&)> await_publication = await_cluster_publication);

  /// Generates the directory of a new node, which joins when it is started. IDs are never reused. If a node
  /// generated for `host` has not joined yet, or has exactly the given port, returns that node instead.
  /// Otherwise throws UnavailableError if etcd lacks the `added_node` of client.toml.
  /// The caller holds the lock of the directory.
  NodeId add_node(const HostEntry& host, const NodeSettings& settings);

  /// Marks the node as removed, and waits until it is no voter and no member, and no data depends on it. Safe
  /// to repeat. With `accepts_data_loss`, it does not wait for data that cannot be read now. It is required
  /// while etcd lacks the `added_node` of client.toml.
  void remove_node(NodeId node_id, std::chrono::seconds timeout, bool accepts_data_loss = false);

 private:
  /// Replaces the client. Returns whether the nodes name a later generation than before.
  bool reconnect_client();
  /// Also repeats `operation` during a rebuild, for up to `timeout`.
  auto repeat_after_rebuild(std::chrono::seconds timeout, const auto& operation);
  NodeId attempt_addition(const HostEntry& host, const NodeSettings& settings);
  void begin_removal(NodeId node_id, bool accepts_data_loss);
  std::vector<NodeAddress> choose_seeds(const ClusterView& view) const;
  void update_seeds(const ClusterView& view) const;

  ClusterDirectory directory_;
  const std::function<void(EtcdClient&)> await_publication_;
  OperatorEtcd etcd_;
};

}  // namespace dfamin
