// The result of the coordinator's last audit of the stored jobs, which all nodes mirror.
#pragma once

#include "job/scheduler/status_poller.h"

namespace dfamin {

inline constexpr const char* kAuditKey = "mirrored/storage/audit";

struct UnreadableJob {
  JobId job_id = 0;
  Retention data = Retention::kInput;  ///< kInput or kResult.
  Readability readability = Readability::kLost;
  std::string pack_problem;  ///< See SegmentSurvey.
  bool is_upload = false;    ///< Of parts that a repeated upload can replace. A seal requires readable ones.

  bool operator==(const UnreadableJob&) const = default;
};

struct AuditRecord {
  std::uint64_t fault_digest = 0;  ///< See compute_fault_digest. The audit started after these faults.
  std::vector<UnreadableJob> unreadable_jobs;
  std::set<JobId> degraded_jobs;   ///< Those that are not known to survive each tolerated loss.
  std::set<NodeId> awaited_nodes;  ///< Of those jobs. See SegmentSurvey.

  Readability get_readability(const Job& job) const;
  /// Says what is wrong and what to do. Requires that `job` is among `unreadable_jobs`.
  std::string explain_readability(const Job& job) const;
  bool operator==(const AuditRecord&) const = default;
};

std::string encode_audit_record(const AuditRecord& record);
/// Returns an empty record before the first audit.
AuditRecord find_audit_record(const MirrorSnapshot& mirror);
/// Omits the jobs that were unreachable without some nodes, if all nodes have returned since.
AuditRecord get_audit_record(const Membership& membership);

/// Changes with every event that can make stored data unreadable or readable again, or that changes the
/// tolerated losses: a node fails, restarts or is added, retired, removed or drained, finds a corrupt
/// fragment, or its disk fails.
std::uint64_t compute_fault_digest(const ClusterView& view, const std::map<NodeId, NodeStatus>& statuses);

/// Returns null, "unreachable" or "lost".
nlohmann::json describe_readability(Readability readability);

}  // namespace dfamin
