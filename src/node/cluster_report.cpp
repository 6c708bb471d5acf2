#include "node/cluster_report.h"

#include <fmt/format.h>

#include "etcd/client/etcd_admin.h"
#include "node/audit_record.h"

namespace dfamin {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxNamedCount = 10;

/// Without a quorum the leases in the view are out of date, and only a reply shows that a node runs.
std::string_view get_node_state(const NodeInfo& node, bool is_connected, bool has_replied) {
  if (node.removed) return "removed";
  if (!is_connected) return has_replied ? "no-quorum" : "silent";
  if (!node.alive) return node.standby ? "standby" : "down";
  return has_replied ? "healthy" : "silent";
}

nlohmann::json describe_node(const NodeInfo& node) {
  return {{"id", node.address.id},
          {"healthy", node.is_healthy()},
          {"host", node.address.host},
          {"zone", node.zone},
          {"version", node.version},
          {"standby", node.standby},
          {"removed", node.removed},
          {"voter", node.voter},
          {"thread_count", node.thread_count},
          {"memory_limit_bytes", node.memory_limit_bytes}};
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

/// The nodes that a node without a quorum asks: all that it knows, which after a restart are only its seeds.
ClusterView make_disconnected_view(ClusterView view, const NodeConfig& config) {
  if (view.nodes.empty()) {
    for (const NodeAddress& seed : config.seeds)
      view.nodes[seed.id] = {.address = seed,
                             .voter = std::ranges::count(config.initial_voters, seed.id) > 0};
    view.nodes.try_emplace(config.address.id, NodeInfo{config.address});
  }
  for (auto& [node_id, node] : view.nodes) node.alive = true;
  view.coordinator.reset();
  return view;
}

/// A lease outlasts the quorum by seconds. Silent voters may also just be busy, so etcd decides.
bool has_lost_quorum(const NodeContext& context, const ClusterView& view,
                     const std::map<NodeId, NodeStatus>& statuses) {
  int reply_surplus = 0;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.voter) reply_surplus += statuses.contains(node_id) ? 1 : -1;
  }
  try {
    if (reply_surplus <= 0) confirm_quorum(context.etcd);
    return false;
  } catch (const UnavailableError&) {
    return true;
  }
}

std::string join_names(std::vector<std::string> names) {
  const std::size_t omitted_count = names.size() - std::min(names.size(), kMaxNamedCount);
  names.resize(names.size() - omitted_count);
  return fmt::format("{}{}", fmt::join(names, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

/// Adds a sentence that names the `nodes` for which `predicate` holds, if there are any.
void add_node_problem(json& problems, const json& nodes, std::string_view subject, std::string_view remedy,
                      const std::function<bool(const json&)>& predicate) {
  std::vector<std::string> names;
  for (const json& node : nodes) {
    if (predicate(node))
      names.push_back(fmt::format("node {} ({})", node.at("id").dump(), node.value("host", "")));
  }
  if (!names.empty())
    problems.push_back(fmt::format("{}: {}. {}", subject, join_names(std::move(names)), remedy));
}

json list_quorum_problems(const json& nodes) {
  const auto is_voter = [](const json& node) { return node.at("voter").get<bool>(); };
  const auto is_silent = [](const json& node) { return node.at("state") == "silent"; };
  const std::size_t voter_count = std::ranges::count_if(nodes, is_voter);
  json problems = json::array({fmt::format(
      "No quorum: this node cannot reach a majority of the voters{}. Unless they run elsewhere, "
      "jobs are stalled.",
      voter_count > 0 ? fmt::format(" (at least {} of {})", voter_count / 2 + 1, voter_count) : "")});
  add_node_problem(
      problems, nodes, "Silent voters",
      "Start or reconnect them, and the jobs resume by themselves. If they cannot return, follow "
      "\"When voters are gone for good\" in docs/operations.md.",
      [&](const json& node) { return is_silent(node) && is_voter(node); });
  add_node_problem(problems, nodes, "Other silent nodes", "Start or reconnect them.",
                   [&](const json& node) { return is_silent(node) && !is_voter(node); });
  return problems;
}

json list_node_problems(const json& nodes) {
  json problems = json::array();
  add_node_problem(problems, nodes, "Down",
                   "Restart them, or run `dfamin cluster remove` for those that cannot return.",
                   [](const json& node) { return node.at("state") == "down"; });
  add_node_problem(problems, nodes, "No reply within a second", "They are overloaded, or have just failed.",
                   [](const json& node) { return node.at("state") == "silent"; });
  add_node_problem(problems, nodes, "Disk full", "Delete finished jobs.",
                   [](const json& node) { return node.value("disk_full", false); });
  return problems;
}

/// Also adds one problem for each distinct explanation.
json list_unreadable_jobs(const JobSnapshot& snapshot, const AuditRecord& audit, json& problems) {
  json jobs = json::array();
  std::map<std::string, std::vector<std::string>> names_by_reason;
  for (const auto& [name, job] : snapshot.jobs) {
    const Readability readability = audit.get_readability(*job);
    if (readability == Readability::kReadable) continue;
    jobs.push_back({{"name", name}, {"data_status", describe_readability(readability)}});
    names_by_reason[explain_readability(*job, readability)].push_back(name);
  }
  for (const auto& [reason, names] : names_by_reason)
    problems.push_back(
        fmt::format("{} {}: {}.", names.size() == 1 ? "Job" : "Jobs", join_names(names), reason));
  return jobs;
}

}  // namespace

json describe_cluster(const NodeContext& context, StatusPoller& poller) {
  bool is_connected = context.membership.is_connected();
  ClusterView view = *context.membership.get_view();
  if (!is_connected) view = make_disconnected_view(std::move(view), context.config);
  const std::map<NodeId, NodeStatus> statuses = poller.fetch_statuses(view);
  if (is_connected && has_lost_quorum(context, view, statuses)) {
    is_connected = false;
    view.coordinator.reset();
  }
  const AuditRecord audit = get_audit_record(context.membership);

  json nodes = json::array();
  bool is_fully_redundant = is_connected && !statuses.empty() && audit.unreadable_jobs.empty() &&
                            audit.fault_digest == compute_fault_digest(view, statuses);
  for (const auto& [node_id, node] : view.nodes) {
    json& description = nodes.emplace_back(describe_node(node));
    if (statuses.contains(node_id)) description.update(describe_status(statuses.at(node_id)));
    description["state"] = get_node_state(node, is_connected, statuses.contains(node_id));
    if (!is_connected) description.update({{"healthy", false}, {"fully_redundant", false}});
    is_fully_redundant &= !node.is_healthy() || description.value("fully_redundant", false);
    // While voters move, the quorum may still depend on one rack.
    is_fully_redundant &= node.voter == view.desired_voters.contains(node_id);
  }
  json problems = is_connected ? list_node_problems(nodes) : list_quorum_problems(nodes);
  json unreadable_jobs =
      is_connected ? list_unreadable_jobs(*context.mirror.get_snapshot(), audit, problems) : json();
  return {{"connected", is_connected},
          {"version", view.version},
          {"coordinator", view.coordinator ? json(view.coordinator->node_id) : json()},
          {"fully_redundant", is_fully_redundant},
          {"problems", std::move(problems)},
          {"unreadable_jobs", std::move(unreadable_jobs)},
          {"nodes", std::move(nodes)}};
}

std::vector<NodeId> find_drained_nodes(const Membership& membership, StatusPoller& poller) {
  const auto view = membership.get_view();
  if (std::ranges::none_of(view->nodes, [](const auto& entry) { return entry.second.removed; })) return {};
  std::map<NodeId, NodeStatus> statuses = poller.fetch_statuses(*view);
  const std::vector<NodeId> healthy_node_ids = view->get_healthy_node_ids();
  std::map<NodeId, std::size_t> confirmation_counts;
  std::vector<NodeId> drained_nodes;
  for (const NodeId node_id : healthy_node_ids) {
    for (const NodeId drained : statuses[node_id].storage.drained_nodes) {
      if (++confirmation_counts[drained] == healthy_node_ids.size()) drained_nodes.push_back(drained);
    }
  }
  return drained_nodes;
}

}  // namespace dfamin
