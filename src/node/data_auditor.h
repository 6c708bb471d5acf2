#pragma once

#include "node/audit_record.h"
#include "node/job_survey.h"

namespace dfamin {

/// After each fault, the coordinator surveys every job's input or result, and publishes an AuditRecord. It
/// surveys a job again until it survives each tolerated loss. Every node passes the record to its storage
/// service.
class DataAuditor {
 public:
  DataAuditor(const NodeContext& node, StatusPoller& poller);
  ~DataAuditor();

 private:
  void run_audit();
  void restart_after_fault(const ClusterView& view, const JobSnapshot& snapshot);
  /// Asks the nodes that `survey` waits for to repair, unless they know of missing fragments.
  void request_repairs(const SegmentSurvey& survey) const;

  const NodeContext node_;
  StatusPoller& poller_;
  std::stop_source stop_source_;
  const Subscription mirror_subscription_;

  // Only `task_` uses this group.
  std::map<NodeId, NodeStatus> statuses_;
  Clock::time_point next_poll_time_{};
  Clock::time_point next_retry_time_{};
  std::optional<std::uint64_t> fault_digest_;
  std::map<JobId, JobSurvey> surveys_;  ///< Of the jobs that existed at the last fault.
  Clock::time_point next_repair_request_time_{};

  PeriodicTask task_;
};

}  // namespace dfamin
