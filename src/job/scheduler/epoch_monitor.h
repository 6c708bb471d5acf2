// The coordinator's polls of other nodes.
#pragma once

#include "job/node_context.h"
#include "job/scheduler/fault_detector.h"

namespace dfamin {

/// Polls the participants of one epoch, at most about 300 a second, and feeds a FaultDetector.
class EpochMonitor {
 public:
  EpochMonitor(Transport& transport, const Job& job);

  Revision get_epoch() const { return epoch_; }

  /// Sends the polls that are due, without waiting for replies. Call it about ten times a second.
  std::optional<Fault> check_participants(const ClusterView& view);

  /// See FaultDetector.
  bool are_all_computing() const;

 private:
  struct State;

  void send_poll(NodeId node_id, const ReportRequest& request);

  Transport& transport_;
  Revision epoch_;
  NodeId root_node_;
  double poll_interval_seconds_;
  double check_time_ = get_clock_seconds();
  std::shared_ptr<State> state_;  ///< Shared with pending calls.
};

struct ProbeResult {
  std::map<NodeId, WorkerReport> reports;
  std::vector<NodeId> timed_out_nodes;  ///< They still hold their leases.
};

/// Asks `node_ids` for a report, and waits until each has answered, refused or lost its lease, or for a few
/// seconds. Because every epoch starts with this, nodes that fail together cost one recovery.
ProbeResult probe_nodes(const NodeContext& node, std::span<const NodeId> node_ids);

}  // namespace dfamin
