#pragma once

#include "node/audit_record.h"
#include "node/job_survey.h"
#include "node/wide_copy_scheduler.h"

namespace dfamin {

/// After each fault, the coordinator surveys every job's input or result, and publishes an AuditRecord. It
/// surveys a job again until it survives each tolerated loss. A new verdict is published once two passes
/// agree. Every node passes the record to its storage service.
class DataAuditor {
 public:
  DataAuditor(const NodeContext& node, StatusPoller& poller);
  ~DataAuditor();

 private:
  void run_audit();
  AuditRecord survey_jobs(const JobSnapshot& snapshot, const AuditRecord& previous);
  void restart_after_fault(const ClusterView& view, const JobSnapshot& snapshot);
  /// Asks the nodes that `survey` waits for to repair, unless they know of missing fragments.
  void request_repairs(const SegmentSurvey& survey) const;

  const NodeContext node_;
  StatusPoller& poller_;
  std::stop_source stop_source_;
  const Subscription mirror_subscription_;
  WideCopyScheduler wide_copy_scheduler_{node_};  ///< Follows the published records.

  // Only `task_` uses this group.
  std::map<NodeId, NodeStatus> statuses_;
  Clock::time_point next_poll_time_{};
  Clock::time_point next_retry_time_{};
  std::optional<std::uint64_t> fault_digest_;
  std::map<JobId, JobSurvey> surveys_;  ///< Of the jobs that existed at the last fault.
  Clock::time_point next_repair_request_time_{};
  std::vector<UnreadableJob> last_verdicts_;  ///< Of the last pass, published or not.
  int unconfirmed_pass_count_ = 0;

  PeriodicTask task_;
};

}  // namespace dfamin
