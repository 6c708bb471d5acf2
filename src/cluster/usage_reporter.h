#pragma once

#include <ctime>
#include <mutex>

#include "base/clock.h"
#include "cluster/cluster_view.h"

namespace dfamin {

/// Leaves `cpu_load` at 0.
NodeUsage measure_usage(const NodeConfig& config);

/// Writes this node's NodeUsage to an etcd key that nobody watches, and reads those of all nodes.
class UsageReporter {
 public:
  UsageReporter(const NodeConfig& config, EtcdClient& etcd) : config_(config), etcd_(etcd) {}

  /// Does nothing until a report is due, so that the whole cluster writes about four a second. Calls must not
  /// overlap. Throws UnavailableError.
  void report_usage(LeaseId lease, std::size_t node_count);

  /// Thread-safe. A cached result is never older than `minimum_revision` unless etcd is unreachable.
  std::map<NodeId, NodeUsage> fetch_usage(Revision minimum_revision);
  std::map<NodeId, NodeUsage> get_cached_usage();

 private:
  const NodeConfig& config_;
  EtcdClient& etcd_;
  Clock::time_point report_time_ = Clock::now();
  std::clock_t report_cpu_time_ = std::clock();
  bool has_reported_ = false;

  std::mutex cache_mutex_;  // Guards the members below.
  std::map<NodeId, NodeUsage> cached_usage_;
  Clock::time_point cache_deadline_;
  Revision cache_revision_ = 0;
};

}  // namespace dfamin
