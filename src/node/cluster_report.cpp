#include "node/cluster_report.h"

#include "cluster/membership/upgrade.h"
#include "etcd/client/etcd_admin.h"
#include "etcd/supervisor/local_member.h"
#include "node/cluster_problems.h"
#include "node/discarded_database.h"
#include "node/redundancy_problems.h"

namespace dfamin {
namespace {

using nlohmann::json;

/// Without a quorum the leases in the view are out of date, and only a reply shows that a node runs.
std::string_view get_node_state(const NodeInfo& node, bool is_connected, const NodeStatus* status) {
  if (node.removed) return "removed";
  if (!is_connected) return status != nullptr ? "no-quorum" : "silent";
  if (node.incarnation == 0) return "never-started";
  if (node.registering) return "joining";
  if (!node.alive) return node.standby ? "standby" : "down";
  if (status == nullptr) return "silent";
  return status->is_admitted ? "healthy" : "joining";
}

nlohmann::json describe_node(const NodeInfo& node) {
  json description{{"id", node.address.id},
                   {"healthy", node.is_healthy()},
                   {"host", node.address.host},
                   {"zone", node.zone},
                   {"standby", node.standby},
                   {"has_lease", node.has_lease()},
                   {"removed", node.removed},
                   {"retired", node.retired},
                   {"voter", node.voter},
                   {"thread_count", node.thread_count},
                   {"memory_limit_bytes", node.memory_limit_bytes}};
  if (!node.version.empty()) description["version"] = node.version;
  return description;
}

nlohmann::json describe_status(const NodeStatus& status) {
  return {{"cpu_load", status.cpu_load},
          {"resident_bytes", status.resident_bytes},
          {"stored_bytes", status.storage.used_bytes},
          {"free_disk_bytes", status.storage.free_bytes},
          {"disk_full", status.storage.is_disk_full},
          {"fully_redundant", status.storage.is_fully_redundant},
          {"missing_fragment_count", status.storage.missing_fragment_count},
          {"unrecoverable_fragment_count", status.storage.unrecoverable_fragment_count}};
}

/// The nodes that a node without a quorum asks: all that it knows, which after a restart are only its seeds
/// and the voters.
ClusterView make_disconnected_view(ClusterView view, const NodeConfig& config, const VoterList& voters) {
  if (view.nodes.empty()) {
    for (const NodeAddress& seed : config.seeds)
      view.nodes[seed.id] = {
          .address = seed,
          .voter = voters.revision == 0 && std::ranges::count(config.initial_voters, seed.id) > 0};
    for (const NodeAddress& voter : voters.addresses) {
      if (voters.revision > 0) view.nodes[voter.id] = {.address = voter, .voter = true};
    }
  }
  view.nodes.try_emplace(config.address.id, NodeInfo{config.address});
  for (auto& [node_id, node] : view.nodes) node.alive = true;
  view.coordinator.reset();
  return view;
}

/// Of this node, and of the current and desired voters that have replied with one of `statuses`.
std::vector<VoterReport> fetch_reports(const NodeContext& context, const ClusterView& view,
                                       const std::map<NodeId, NodeStatus>& statuses) {
  std::vector<NodeAddress> addresses;
  for (const auto& [node_id, node] : view.nodes) {
    if (node_id == context.config.address.id ||
        ((node.voter || view.desired_voters.contains(node_id)) && statuses.contains(node_id)))
      addresses.push_back(node_id == context.config.address.id ? context.config.address : node.address);
  }
  return fetch_voter_reports(context.transport, addresses);
}

/// Returns the job for which each busy node computes.
std::map<NodeId, std::string> list_job_names(const JobSnapshot& snapshot) {
  std::map<NodeId, std::string> names;
  for (const Job* job : snapshot.list_jobs_with_epoch()) {
    for (const Participant& worker : job->record.plan.participants) names[worker.node] = job->name;
  }
  return names;
}

/// A lease outlasts the quorum by seconds, and a voter's node may reply although its member is down.
bool has_quorum(EtcdClient& etcd) try {
  confirm_quorum(etcd);
  return true;
} catch (const UnavailableError&) {
  return false;
}

void add_record_problems(json& problems, const NodeContext& context, const ClusterView& view,
                         const std::map<NodeId, NodeStatus>& statuses) {
  const auto mirror = context.membership.get_mirror();
  std::vector<std::string> rescue_problems = list_unrescued_job_problems(*mirror);
  if (awaits_upgrade_rebuild(*mirror))
    rescue_problems.emplace_back(
        "The upgrade has yet to rebuild etcd. If this lasts, check the coordinator's log.");
  std::ranges::copy(rescue_problems, std::back_inserter(problems));
  add_unrecorded_job_problem(problems, context.etcd, statuses,
                             !rescue_problems.empty() || !view.are_all_nodes_alive() ||
                                 !context.membership.get_diverged_voters().addresses.empty());
}

}  // namespace

void add_unregistered_nodes(const NodeConfig& config, ClusterView& view) {
  std::vector<NodeAddress> addresses = view.pending_nodes;
  for (NodeId node_id = 0; node_id < config.initial_hosts.size(); ++node_id)
    addresses.push_back({node_id, config.initial_hosts[node_id]});
  for (const NodeAddress& address : addresses) {
    if (!view.removed_nodes.contains(address.id)) view.nodes.try_emplace(address.id, NodeInfo{address});
  }
}

json describe_cluster(const NodeContext& context, StatusPoller& poller, bool lacks_member_quorum) {
  bool has_voter_quorum = context.membership.is_connected();
  bool is_connected = has_voter_quorum && !lacks_member_quorum;
  ClusterView view = *context.membership.get_view();
  if (!is_connected)
    view = make_disconnected_view(std::move(view), context.config, context.membership.get_latest_voters());
  const std::map<NodeId, NodeStatus> statuses = poller.fetch_fresh_statuses(view);
  if (has_voter_quorum && !has_quorum(context.etcd)) {
    has_voter_quorum = is_connected = false;
    view.coordinator.reset();
  }
  const AuditRecord audit = get_audit_record(context.membership);

  const std::map<NodeId, std::string> job_names = list_job_names(*context.mirror.get_snapshot());

  json nodes = json::array();
  const std::vector<std::string> redundancy_problems =
      list_redundancy_problems(context, view, statuses, audit);
  if (is_connected) add_unregistered_nodes(context.config, view);
  for (auto& [node_id, node] : view.nodes) {
    // Only equal programs connect, whereas a node's record may be missing or out of date.
    if (statuses.contains(node_id) && !is_connected) node.version = context.config.program_version;
    json& description = nodes.emplace_back(describe_node(node));
    const NodeStatus* status = statuses.contains(node_id) ? &statuses.at(node_id) : nullptr;
    if (status != nullptr) description.update(describe_status(*status));
    if (status != nullptr && !status->is_admitted) description["healthy"] = false;
    description["state"] = get_node_state(node, is_connected, status);
    if (is_connected && job_names.contains(node_id)) description["job"] = job_names.at(node_id);
    if (!is_connected)
      description.update({{"healthy", false}, {"has_lease", false}, {"fully_redundant", false}});
  }
  const std::vector<VoterReport> reports = fetch_reports(context, view, statuses);
  json problems = is_connected       ? list_node_problems(nodes, reports, view.version)
                  : has_voter_quorum ? list_member_quorum_problems(nodes, reports)
                                     : list_quorum_problems(nodes, reports);
  add_fork_problem(problems, context.membership.get_diverged_voters().addresses,
                   context.membership.get_history().has_stored_records());
  json unreadable_jobs =
      is_connected ? list_unreadable_jobs(*context.mirror.get_snapshot(), audit, problems) : json();
  if (is_connected)
    std::copy(redundancy_problems.begin(), redundancy_problems.end(), std::back_inserter(problems));
  if (is_connected) add_record_problems(problems, context, view, statuses);
  if (is_connected) add_token_problem(problems, nodes, statuses, context.config.address.id);
  return {{"connected", is_connected},
          {"version", view.version},
          {"coordinator", view.coordinator ? json(view.coordinator->node_id) : json()},
          {"fully_redundant", is_connected && redundancy_problems.empty()},
          {"problems", std::move(problems)},
          {"unreadable_jobs", std::move(unreadable_jobs)},
          {"nodes", std::move(nodes)}};
}

}  // namespace dfamin
