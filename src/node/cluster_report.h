#pragma once

#include <map>
#include <mutex>

#include "base/clock.h"
#include "job/node_context.h"

namespace dfamin {

/// Combines the membership with the storage status of all nodes, and serves that of this node. Thread-safe.
class ClusterReporter {
 public:
  explicit ClusterReporter(const NodeContext& node);
  ~ClusterReporter();

  /// JobService::get_cluster_status has the contract.
  nlohmann::json describe_cluster();

  /// Returns the removed nodes on which no stored data depends.
  std::vector<NodeId> find_drained_nodes();

 private:
  /// Of the healthy nodes that answer. Cached for 10 ms per node, which bounds the calls per second.
  std::map<NodeId, StorageStatus> fetch_storage_statuses(const ClusterView& view);

  NodeContext node_;
  std::mutex mutex_;  ///< Guards the members below.
  std::map<NodeId, StorageStatus> statuses_;
  Clock::time_point expiry_time_;
};

}  // namespace dfamin
