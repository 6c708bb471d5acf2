#include "cluster/provisioning/recovery.h"

#include <absl/random/random.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/process.h"
#include "cluster/provisioning/bootstrap.h"
#include "cluster/provisioning/rebuild_messages.h"
#include "config/node_files.h"
#include "etcd/supervisor/member_requests.h"
#include "net/rpc.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using Statuses = std::map<NodeId, RebuildStatus>;

constexpr auto kPollInterval = 200ms;
constexpr auto kCallTimeout = 2s;
/// For nodes that the operator has only just started.
constexpr auto kNodeWaitTime = 10s;

/// Sends `request` to one node that is not among `failed_nodes`. Adds that node to them if another may
/// succeed.
void send_request(Transport& transport, const RebuildRequest& request, Statuses statuses,
                  std::set<NodeId>& failed_nodes) {
  std::erase_if(statuses, [&](const auto& entry) { return failed_nodes.contains(entry.first); });
  if (statuses.empty()) return;
  // Concurrent commands choose the same node. One of an earlier generation is about to restart its services.
  const NodeId node_id =
      std::ranges::max_element(statuses, {}, [](const auto& entry) {
        return std::tuple(entry.second.is_rebuilding, entry.second.generation, entry.second.is_member);
      })->first;
  const std::optional<RebuildError> error = call_peers<std::optional<RebuildError>>(
      transport, {node_id}, kStartRebuildMethod, encode_message(request), kCallTimeout)[node_id];
  if (!error) return;
  const std::string message = fmt::format("node {} cannot rebuild etcd: {}", node_id, error->message);
  if (!error->is_local || statuses.size() == 1) throw UnavailableError(message);
  spdlog::warn("{}; trying another node", message);
  failed_nodes.insert(node_id);
}

/// Returns the IDs of the nodes.
std::vector<NodeId> set_peer_addresses(Transport& transport, const ClusterDirectory& directory) {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : directory.load_nodes()) {
    node_ids.push_back(node_id);
    transport.set_peer_address(node_id, node.address.get_peer_address());
  }
  return node_ids;
}

Generation find_latest_generation(const Statuses& statuses) {
  Generation generation;
  for (const auto& [node_id, status] : statuses) generation = std::max(generation, status.generation);
  return generation;
}

bool is_published(const Statuses& statuses, Generation generation) {
  return 2 * std::ranges::count_if(statuses,
                                   [&](const auto& entry) {
                                     return entry.second.generation == generation &&
                                            entry.second.is_published;
                                   }) >
         std::ssize(statuses);
}

}  // namespace

std::vector<NodeId> recover_cluster(const ClusterDirectory& directory, const RecoveryOptions& options) {
  const auto start_time = Clock::now();
  RebuildRequest request{.id = absl::BitGen()(),
                         .wait_time = kNodeWaitTime,
                         .accepts_data_loss = options.accepts_data_loss,
                         .no_disk_rollback = options.no_disk_rollback};
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : directory.load_nodes()) {
    node_ids.push_back(node_id);
    request.nodes.push_back(node.address);
  }
  Transport transport({.node_id = kOperatorId, .credentials = directory.get_operator_credentials()});
  for (const NodeAddress& node : request.nodes) transport.set_peer_address(node.id, node.get_peer_address());

  std::set<NodeId> failed_nodes;
  for (bool has_requested = false;; std::this_thread::sleep_for(kPollInterval)) {
    const Statuses statuses =
        call_peers<RebuildStatus>(transport, node_ids, kRebuildStatusMethod, {}, kCallTimeout);
    const Generation generation = find_latest_generation(statuses);
    const bool is_rebuilt = has_requested && generation > request.generation;
    if (is_rebuilt && is_published(statuses, generation)) {
      std::erase_if(node_ids, [&](NodeId node_id) { return statuses.contains(node_id); });
      return node_ids;
    }
    if (statuses.empty() && !has_requested &&
        Clock::now() > start_time + std::min(options.timeout, kNodeWaitTime)) {
      throw UnavailableError(
          fmt::format("no node of version {} answers on its peer port; start all nodes that can run",
                      get_program_version()));
    }
    if (!statuses.empty() && !is_rebuilt) {
      if (!std::exchange(has_requested, true)) request.generation = generation;
      send_request(transport, request, statuses, failed_nodes);
    }
    if (Clock::now() > start_time + options.timeout) {
      throw UnavailableError(fmt::format(
          "the rebuild has not ended after {} s; see `dfamin cluster status`, and repeat this command",
          options.timeout.count()));
    }
  }
}

bool is_rebuild_running(const ClusterDirectory& directory) {
  Transport transport({.node_id = kOperatorId, .credentials = directory.get_operator_credentials()});
  const Statuses statuses = call_peers<RebuildStatus>(transport, set_peer_addresses(transport, directory),
                                                      kRebuildStatusMethod, {}, kCallTimeout);
  return std::ranges::any_of(statuses, [](const auto& entry) { return entry.second.is_rebuilding; });
}

void resume_cluster(const ClusterDirectory& directory, std::chrono::seconds timeout) {
  const auto deadline = Clock::now() + timeout;
  Transport transport({.node_id = kOperatorId, .credentials = directory.get_operator_credentials()});
  const std::vector<NodeId> node_ids = set_peer_addresses(transport, directory);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    send_member_request(transport, node_ids, MemberRequest::kConfirmDisk);
    const Statuses statuses =
        call_peers<RebuildStatus>(transport, node_ids, kConfirmDiskMethod, {}, kCallTimeout);
    if (is_published(statuses, find_latest_generation(statuses))) return;
    if (Clock::now() > deadline) {
      throw UnavailableError(fmt::format(
          "the cluster has no quorum after {} s; `dfamin cluster status` names the cause", timeout.count()));
    }
  }
}

void request_rebuild_at_start(const NodeConfig& config) {
  const NodeFiles files(config);
  if (find_lock_holder(files.lock)) {
    throw InvalidInputError(fmt::format(
        "node {} is running; run `dfamin cluster recover --directory DIRECTORY` instead", config.address.id));
  }
  if (!std::filesystem::exists(config.data_directory / "records")) {
    throw InvalidInputError(fmt::format(
        "node {} has no stored records. If the cluster last worked with release 0.4.0 or an earlier one, "
        "recover it with that "
        "release. Otherwise start all nodes, and run `dfamin cluster recover --directory DIRECTORY`",
        config.address.id));
  }
  for (const std::filesystem::path& marker : {files.data_rebuild_marker, files.rebuild_marker}) {
    create_private_directory(marker.parent_path());
    write_file_atomically(marker, "");
  }
}

bool is_rebuild_requested(const NodeConfig& config) {
  const NodeFiles files(config);
  return std::filesystem::exists(files.rebuild_marker) && std::filesystem::exists(files.data_rebuild_marker);
}

void clear_rebuild_request(const NodeConfig& config) {
  const NodeFiles files(config);
  for (const std::filesystem::path& marker : {files.data_rebuild_marker, files.rebuild_marker}) {
    if (std::filesystem::remove(marker)) sync_directory(marker.parent_path());
  }
}

}  // namespace dfamin
