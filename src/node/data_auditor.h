#pragma once

#include "node/audit_record.h"

namespace dfamin {

/// After each fault, the coordinator follows every job's references to its input or result, asks the holders
/// whether they still have enough fragments, and publishes an AuditRecord. Every node passes that record to
/// its storage service.
class DataAuditor {
 public:
  DataAuditor(const NodeContext& node, StatusPoller& poller);
  ~DataAuditor();

 private:
  /// The set of a job's irreplaceable segments is replaced with each stage.
  enum class Stage : std::uint8_t { kUnknown, kUploading, kSealed, kComplete, kAbandoned };

  struct Finding {
    Stage stage = Stage::kUnknown;
    Readability readability = Readability::kReadable;
  };

  static Stage get_stage(const Job& job);
  void run_audit();
  void restart_after_fault(const ClusterView& view, const JobSnapshot& snapshot);
  Finding audit_job(const Job& job);

  const NodeContext node_;
  StatusPoller& poller_;
  std::stop_source stop_source_;
  const Subscription mirror_subscription_;

  // Only `task_` uses this group.
  std::map<NodeId, NodeStatus> statuses_;
  Clock::time_point next_poll_time_{};
  std::optional<std::uint64_t> fault_digest_;
  std::map<JobId, Finding> findings_;  ///< Of the jobs that existed at the last fault.

  PeriodicTask task_;
};

}  // namespace dfamin
