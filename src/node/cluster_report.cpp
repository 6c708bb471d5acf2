#include "node/cluster_report.h"

namespace dfamin {
namespace {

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

}  // namespace

nlohmann::json describe_cluster(const Membership& membership, StatusPoller& poller) {
  const auto view = membership.get_view();
  const bool is_connected = membership.is_connected();
  const std::map<NodeId, NodeStatus> statuses = poller.fetch_statuses(*view);
  auto nodes = nlohmann::json::array();
  bool is_fully_redundant = is_connected && !statuses.empty();
  for (const auto& [node_id, node] : view->nodes) {
    nlohmann::json& description = nodes.emplace_back(describe_node(node));
    if (statuses.contains(node_id)) description.update(describe_status(statuses.at(node_id)));
    is_fully_redundant &= !node.is_healthy() || description.value("fully_redundant", false);
  }
  return {{"connected", is_connected},
          {"version", view->version},
          {"coordinator", view->coordinator ? nlohmann::json(view->coordinator->node_id) : nlohmann::json()},
          {"fully_redundant", is_fully_redundant},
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
