#include "node/cluster_report.h"

#include "base/clock.h"
#include "job/worker_report.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StorageStatus, used_bytes, free_bytes, is_disk_full, is_fully_redundant,
                                   drained_nodes, unrecoverable_fragment_count, missing_fragment_count)

namespace {

using namespace std::chrono_literals;

constexpr auto kStatusTimeout = 1s;
constexpr auto kCacheTimePerNode = 10ms;

nlohmann::json describe_node(const NodeInfo& node) {
  return {{"id", node.address.id},
          {"healthy", node.is_healthy()},
          {"host", node.address.host},
          {"zone", node.zone},
          {"removed", node.removed},
          {"voter", node.voter},
          {"thread_count", node.thread_count},
          {"memory_limit_bytes", node.memory_limit_bytes}};
}

nlohmann::json describe_storage(const StorageStatus& status) {
  return {{"stored_bytes", status.used_bytes},
          {"free_disk_bytes", status.free_bytes},
          {"disk_full", status.is_disk_full},
          {"fully_redundant", status.is_fully_redundant},
          {"missing_fragment_count", status.missing_fragment_count},
          {"unrecoverable_fragment_count", status.unrecoverable_fragment_count}};
}

}  // namespace

ClusterReporter::ClusterReporter(const NodeContext& node) : node_(node) {
  node_.transport.register_handler(
      kStorageStatusMethod, [this](NodeId /*source*/, const Bytes& /*request*/, const Responder& responder) {
        responder.send_reply(encode_message(node_.storage.get_status()));
      });
}

ClusterReporter::~ClusterReporter() { node_.transport.unregister_handler(kStorageStatusMethod); }

nlohmann::json ClusterReporter::describe_cluster() {
  const auto view = node_.membership.get_view();
  const bool is_connected = node_.membership.is_connected();
  const auto usage = is_connected ? node_.membership.fetch_usage() : std::map<NodeId, NodeUsage>{};
  const std::map<NodeId, StorageStatus> statuses = fetch_storage_statuses(*view);
  auto nodes = nlohmann::json::array();
  bool is_fully_redundant = is_connected && !statuses.empty();
  for (const auto& [node_id, node] : view->nodes) {
    nlohmann::json& description = nodes.emplace_back(describe_node(node));
    if (statuses.contains(node_id)) description.update(describe_storage(statuses.at(node_id)));
    if (usage.contains(node_id)) {
      description["cpu_load"] = usage.at(node_id).cpu_load;
      description["resident_bytes"] = usage.at(node_id).resident_bytes;
    }
    is_fully_redundant &= !node.is_healthy() || description.value("fully_redundant", false);
  }
  return {{"connected", is_connected},
          {"coordinator", view->coordinator ? nlohmann::json(view->coordinator->node_id) : nlohmann::json()},
          {"fully_redundant", is_fully_redundant},
          {"nodes", std::move(nodes)}};
}

std::vector<NodeId> ClusterReporter::find_drained_nodes() {
  const auto view = node_.membership.get_view();
  if (std::ranges::none_of(view->nodes, [](const auto& entry) { return entry.second.removed; })) return {};
  std::map<NodeId, StorageStatus> statuses = fetch_storage_statuses(*view);
  const std::vector<NodeId> healthy_node_ids = view->get_healthy_node_ids();
  std::map<NodeId, std::size_t> confirmation_counts;
  std::vector<NodeId> drained_nodes;
  for (const NodeId node_id : healthy_node_ids) {
    for (const NodeId drained : statuses[node_id].drained_nodes) {
      if (++confirmation_counts[drained] == healthy_node_ids.size()) drained_nodes.push_back(drained);
    }
  }
  return drained_nodes;
}

std::map<NodeId, StorageStatus> ClusterReporter::fetch_storage_statuses(const ClusterView& view) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() < expiry_time_) return statuses_;
  std::map<NodeId, std::future<Bytes>> replies;
  for (const NodeId node_id : view.get_healthy_node_ids()) {
    replies[node_id] =
        node_.transport.call_method(node_id, Lane::kControl, kStorageStatusMethod, {}, kStatusTimeout);
  }
  statuses_.clear();
  for (auto& [node_id, reply] : replies) {
    try {
      statuses_[node_id] = decode_message<StorageStatus>(reply.get());
    } catch (const UnavailableError&) {
      continue;
    }
  }
  expiry_time_ = Clock::now() + kCacheTimePerNode * std::ssize(replies);
  return statuses_;
}

}  // namespace dfamin
