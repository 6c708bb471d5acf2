#include "node/redundancy_problems.h"

#include "job/scheduler/capacity.h"
#include "node/name_list.h"
#include "node/wide_copy_scheduler.h"

namespace dfamin {
namespace {

std::string find_node_obstacle(const ClusterView& view, const std::map<NodeId, NodeStatus>& statuses,
                               NodeId node_id) {
  const NodeInfo& node = view.nodes.at(node_id);
  if (node.is_healthy()) {
    if (!statuses.contains(node_id)) return "no reply";
    if (!statuses.at(node_id).storage.is_fully_redundant)
      return statuses.at(node_id).storage.redundancy_obstacle;
    if (!statuses.at(node_id).is_admitted) return "its job records count in no majority yet";
  }
  // While voters move, the quorum may still depend on one rack.
  return node.voter == view.desired_voters.contains(node_id) ? "" : "an etcd vote is moving";
}

std::string describe_degraded_jobs(const AuditRecord& audit, const JobSnapshot& snapshot) {
  std::vector<std::string> job_names;
  for (const auto& [name, job] : snapshot.jobs) {
    if (audit.degraded_jobs.contains(job->id)) job_names.push_back("job " + name);
  }
  std::vector<std::string> node_names;
  node_names.reserve(audit.awaited_nodes.size());
  for (const NodeId node_id : audit.awaited_nodes) node_names.push_back(fmt::format("node {}", node_id));
  return fmt::format("fragments of {} are missing{}",
                     job_names.empty() ? "a deleted job" : join_names(job_names),
                     node_names.empty() ? "" : " or unverified on " + join_names(node_names));
}

}  // namespace

std::string find_wide_copy_problem(const ClusterView& view,
                                   const std::function<std::string(NodeId)>& query_coordinator) {
  if (!storage::needs_wide_copies(list_member_ids(view).size())) return {};
  return view.coordinator ? query_coordinator(view.coordinator->node_id) : kUncheckedCopiesClause;
}

std::vector<std::string> list_redundancy_problems(const NodeContext& context, const ClusterView& view,
                                                  const std::map<NodeId, NodeStatus>& statuses,
                                                  const AuditRecord& audit) {
  std::map<std::string, std::vector<std::string>> nodes_by_obstacle;
  for (const auto& [node_id, node] : view.nodes)
    nodes_by_obstacle[find_node_obstacle(view, statuses, node_id)].push_back(fmt::format("node {}", node_id));
  nodes_by_obstacle.erase("");

  std::vector<std::string> causes;
  for (const auto& [obstacle, names] : nodes_by_obstacle) {
    if (causes.size() < kMaxNamedCount) causes.push_back(fmt::format("{}: {}", join_names(names), obstacle));
  }
  if (!audit.degraded_jobs.empty())
    causes.push_back(describe_degraded_jobs(audit, *context.mirror.get_snapshot()));
  if (causes.empty() && (statuses.empty() || !audit.unreadable_jobs.empty() ||
                         audit.fault_digest != compute_fault_digest(view, statuses)))
    causes.emplace_back("the jobs have not been audited since the last fault");
  if (causes.empty()) {
    std::string cause = find_wide_copy_problem(view, [&](NodeId coordinator) {
      return describe_uncopied_jobs(context, coordinator, audit.fault_digest);
    });
    if (!cause.empty()) causes.push_back(std::move(cause));
  }
  for (std::string& cause : causes) cause = fmt::format("Not fully redundant: {}.", cause);
  return causes;
}

}  // namespace dfamin
