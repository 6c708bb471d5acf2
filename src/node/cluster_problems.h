// The `problems` of a cluster's status: sentences that name what is wrong, and its remedy. `nodes` is the
// array of that status.
#pragma once

#include "etcd/supervisor/voter_report.h"
#include "job/records/job_mirror.h"
#include "node/audit_record.h"

namespace dfamin {

/// For a node without a quorum of the voters. `reports` are those of the nodes that reply.
nlohmann::json list_quorum_problems(const nlohmann::json& nodes, const std::vector<VoterReport>& reports);

/// For a node that has a quorum of the voters, but no publications.
nlohmann::json list_member_quorum_problems(const nlohmann::json& nodes,
                                           const std::vector<VoterReport>& reports);

/// For a node with both.
nlohmann::json list_node_problems(const nlohmann::json& nodes, const std::vector<VoterReport>& reports,
                                  const std::string& cluster_version);

/// Names the nodes whose `statuses` show other tokens than that of `local_id`, if that has one.
void add_token_problem(nlohmann::json& problems, const nlohmann::json& nodes,
                       const std::map<NodeId, NodeStatus>& statuses, NodeId local_id);

/// Also adds one of `problems` for each distinct explanation.
nlohmann::json list_unreadable_jobs(const JobSnapshot& snapshot, const AuditRecord& audit,
                                    nlohmann::json& problems);

/// Names the jobs that have fragments on the nodes of `statuses`, but neither a record nor a tombstone. With
/// `may_lack_records`, it advises against their deletion.
void add_unrecorded_job_problem(nlohmann::json& problems, EtcdClient& etcd,
                                const std::map<NodeId, NodeStatus>& statuses, bool may_lack_records);

/// See Membership::list_diverged_voters.
void add_fork_problem(nlohmann::json& problems, const std::vector<NodeAddress>& diverged_voters,
                      bool has_stored_records);

}  // namespace dfamin
