#pragma once

#include "cluster/membership/cluster_view.h"
#include "cluster/provisioning/cluster_directory.h"

namespace dfamin {

/// Changes the nodes of a running cluster, with the operator's credentials. Methods throw UnavailableError if
/// etcd has no quorum, and InvalidInputError for a request that cannot be met.
class ClusterAdmin {
 public:
  explicit ClusterAdmin(ClusterDirectory directory);

  /// Generates the directory of a new node, which joins when it is started. IDs are never reused. If a node
  /// generated for `host` has not joined yet, or has exactly the given port, returns that node instead.
  /// Otherwise throws UnavailableError if etcd lacks the `added_node` of client.toml.
  /// The caller holds the lock of the directory.
  NodeId add_node(const HostEntry& host, const NodeSettings& settings);

  /// Marks the node as removed, and waits until it is no voter and no data depends on it. Safe to repeat.
  /// With `accepts_data_loss`, it does not wait for data that cannot be read now. It is required while
  /// etcd lacks the `added_node` of client.toml.
  void remove_node(NodeId node_id, std::chrono::seconds timeout, bool accepts_data_loss = false);

 private:
  void begin_removal(NodeId node_id, bool accepts_data_loss);
  std::vector<NodeAddress> choose_seeds(const ClusterView& view) const;
  void update_seeds(const ClusterView& view) const;

  ClusterDirectory directory_;
  EtcdClient etcd_;
};

}  // namespace dfamin
