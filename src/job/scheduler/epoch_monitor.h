// The coordinator's polls of other nodes.
#pragma once

#include "job/node_context.h"
#include "job/scheduler/fault_detector.h"

namespace dfamin {

/// Polls the participants of one epoch, and feeds a FaultDetector.
class EpochMonitor {
 public:
  /// All monitors together send about 300 polls a second to the `busy_node_count` nodes of all epochs.
  EpochMonitor(Transport& transport, const Job& job, std::size_t busy_node_count);

  Revision get_epoch() const { return epoch_; }

  /// Sends the polls that are due, without waiting for replies. Call it about ten times a second.
  std::optional<Fault> check_participants(const ClusterView& view);

  /// See FaultDetector.
  bool are_all_computing() const;
  EpochAge get_age() const;

  /// Whether the epoch has committed since the previous call.
  bool take_new_commit();

 private:
  struct State;

  void send_poll(NodeId node_id, const ReportRequest& request);

  Transport& transport_;
  Revision epoch_;
  NodeId root_node_;
  double poll_interval_seconds_;
  double check_time_ = get_clock_seconds();
  std::uint64_t taken_commit_count_ = 0;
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
