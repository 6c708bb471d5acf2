#pragma once

#include <atomic>
#include <ctime>
#include <map>
#include <mutex>

#include "base/periodic_task.h"
#include "job/node_context.h"

namespace dfamin {

/// The values of a node that change too often to be stored in etcd.
struct NodeStatus {
  StorageStatus storage;
  std::uint64_t free_disk_share_bytes = 0;  ///< `storage.free_bytes` divided by the nodes of its host.
  std::uint64_t resident_bytes = 0;
  double cpu_load = 0;              ///< Cores that the process used in the last seconds.
  std::uint64_t token_digest = 0;   ///< Equal on nodes that accept the same tokens. Not for clients.
  std::set<JobId> unknown_job_ids;  ///< Of the stored fragments whose job the node's mirror lacks.
  bool is_admitted = false;         ///< Its record store counts in majorities.
};

/// Serves the status of this node to its peers, and asks for theirs. Thread-safe.
class StatusPoller {
 public:
  /// `is_admitted` must not block.
  StatusPoller(const NodeContext& node, std::function<bool()> is_admitted);
  ~StatusPoller();

  NodeStatus get_local_status() const;
  /// Sets the `token_digest` of the local status.
  void set_tokens(const AccessTokens& tokens);

  /// Of the healthy nodes that answer within a second, or 5 ms per node. Cached for 10 ms per node, which
  /// bounds the calls per second.
  std::map<NodeId, NodeStatus> fetch_statuses(const ClusterView& view);
  /// Likewise, but from a poll that starts after this call. Concurrent calls share a poll, and polls are 1 ms
  /// per node apart.
  std::map<NodeId, NodeStatus> fetch_fresh_statuses(const ClusterView& view);

 private:
  /// Requires that `mutex_` is held.
  void poll_nodes(const ClusterView& view);
  void sample_process();

  NodeContext node_;
  const std::function<bool()> is_admitted_;
  std::mutex mutex_;  ///< Guards the next three members.
  std::map<NodeId, NodeStatus> statuses_;
  Clock::time_point poll_start_time_;
  Clock::time_point poll_end_time_;

  std::atomic<std::uint64_t> resident_bytes_ = 0;
  std::atomic<double> cpu_load_ = 0;
  std::atomic<std::uint64_t> token_digest_ = 0;
  Clock::time_point sample_time_;  // Only `sampling_task_` uses this member and the next.
  std::clock_t sample_cpu_time_ = std::clock();
  PeriodicTask sampling_task_;
};

}  // namespace dfamin
