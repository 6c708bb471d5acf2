#include "cluster/provisioning/cluster_admin.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/clock.h"
#include "cluster/membership/records.h"
#include "cluster/provisioning/recovery.h"
#include "config/node_files.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSeedCount = 16;
constexpr auto kAdditionTimeout = 120s;
constexpr auto kRemovalRetryDuration = 15s;
/// A removal also stops advancing in an etcd that the other nodes have replaced. Only a publication shows
/// that.
constexpr auto kPublicationInterval = 10s;
constexpr auto kPollInterval = 200ms;

/// Reserves the ID of `address` against commands that use another copy of the cluster's directory.
void claim_node_id(EtcdClient& etcd, const NodeAddress& address) {
  const std::string key = make_node_key(kPendingPrefix, address.id);
  const std::string value = nlohmann::json(address).dump();
  Transaction claim{.on_success = {make_put(key, value)}, .on_failure = {make_get(key)}};
  for (const char* prefix : {kPendingPrefix, kNodePrefix, kRemovedPrefix})
    claim.conditions.push_back(compare_create_revision(make_node_key(prefix, address.id), 0));
  const TransactionResult result = etcd.commit_transaction(claim);
  if (!result.succeeded && std::ranges::count(result.entries.at(0), value, &KeyValue::value) == 0) {
    throw UnavailableError(
        fmt::format("another `cluster add` has taken node ID {}; repeat this command", address.id));
  }
}

/// In a cluster that was rolled back, an addition or a removal would erase the evidence of that.
void require_added_node(const ClusterView& view, NodeId added_node) {
  if (added_node != 0 && !view.has_node_id(added_node))
    throw UnavailableError(describe_lost_addition(added_node));
}

/// Names the other voters that are down, because the quorum may need `node_id` until they return.
std::string describe_remaining_vote(const ClusterView& view, NodeId node_id) {
  std::string text = "it is still an etcd voter";
  for (const auto& [other_id, node] : view.nodes) {
    if (other_id != node_id && node.voter && !node.has_lease())
      text += fmt::format("; the voter on node {} ({}) is down", other_id, node.address.host);
  }
  return text;
}

/// Returns what the removal of `node_id` still waits for, or an empty string.
std::string advance_removal(EtcdClient& etcd, NodeId node_id, bool accepts_data_loss) {
  const std::string removed_key = make_node_key(kRemovedPrefix, node_id);
  const std::string value = accepts_data_loss ? kDataLossAcceptedValue : "";
  const std::optional<KeyValue> entry = etcd.get_key(removed_key);
  if (!entry) throw UnavailableError("etcd has lost the removal");
  if (entry->value != value && entry->value != kDrainedValue)
    etcd.commit_transaction(
        {{compare_mod_revision(removed_key, entry->mod_revision)}, {make_put(removed_key, value)}});
  if (!etcd.get_key(make_node_key(kNodePrefix, node_id))) return {};
  // First, because the node can still become a voter until it is drained.
  const bool is_drained = etcd.get_key(make_node_key(kDrainedPrefix, node_id)).has_value();
  const std::optional<KeyValue> voters = etcd.get_key(kVotersKey);
  if (!voters || nlohmann::json::parse(voters->value).get<VoterRecord>().current.contains(node_id))
    return describe_remaining_vote(fetch_view(etcd), node_id);
  if (is_drained) return {};
  const std::optional<KeyValue> obstacle = etcd.get_key(make_node_key(kDrainObstaclePrefix, node_id));
  return obstacle ? obstacle->value : "its data is moving to other nodes";
}

}  // namespace

ClusterAdmin::ClusterAdmin(ClusterDirectory directory, std::function<void(EtcdClient&)> await_publication)
    : directory_(std::move(directory)),
      await_publication_(std::move(await_publication)),
      etcd_(connect_to_etcd(directory_)) {}

bool ClusterAdmin::reconnect_client() {
  const Generation previous_generation = std::exchange(etcd_, connect_to_etcd(directory_)).generation;
  return etcd_.generation > previous_generation;
}

auto ClusterAdmin::repeat_after_rebuild(std::chrono::seconds timeout, const auto& operation) {
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      return operation();
    } catch (const UnavailableError&) {
      // In this order, a rebuild that ends in between shows in the generation.
      const bool awaits_rebuild = Clock::now() < deadline && is_rebuild_running(directory_);
      if (!reconnect_client() && !awaits_rebuild) throw;
    }
  }
}

NodeId ClusterAdmin::add_node(const HostEntry& host, const NodeSettings& settings) {
  return repeat_after_rebuild(kAdditionTimeout, [&] { return attempt_addition(host, settings); });
}

NodeId ClusterAdmin::attempt_addition(const HostEntry& host, const NodeSettings& settings) {
  EtcdClient& etcd = *etcd_.client;
  const ClusterView view = fetch_view(etcd);
  await_publication_(etcd);  // Also, without a majority, the claim below would outlast the failed command.
  NodeId highest_id = view.nodes.empty() ? 0 : view.nodes.rbegin()->first;
  for (const auto& [node_id, node] : directory_.load_nodes()) {
    const bool is_repeated =
        host.api_port ? node.address.api_port == host.api_port : !view.nodes.contains(node_id);
    if (node.address.host == host.host && node.zone == host.zone && is_repeated) {
      if (view.removed_nodes.contains(node_id)) {
        throw InvalidInputError(fmt::format(
            "node {0} has this address, and is being removed; first repeat `dfamin cluster remove {0}`",
            node_id));
      }
      // The earlier command may have been interrupted.
      directory_.write_client_config(view.has_node_id(node_id) ? node_id : 0);
      update_seeds(view);
      return node_id;
    }
    highest_id = std::max(highest_id, node_id);
  }
  require_added_node(view, directory_.read_added_node());
  if (!view.removed_nodes.empty()) highest_id = std::max(highest_id, *view.removed_nodes.rbegin());
  std::optional<NodeId> claimed_id;  // By a command that was interrupted before it wrote the directory.
  for (const NodeAddress& pending : view.pending_nodes) {
    highest_id = std::max(highest_id, pending.id);
    if (pending.host == host.host && pending.api_port == host.api_port.value_or(pending.api_port) &&
        !std::filesystem::exists(directory_.get_node_config_file(pending.id)))
      claimed_id = pending.id;
  }
  const NodeId node_id = claimed_id.value_or(highest_id + 1);
  directory_.create_node(node_id, host, settings, choose_seeds(view), [&](const NodeAddress& address) {
    claim_node_id(etcd, address);
    await_publication_(etcd);
  });
  update_seeds(view);
  return node_id;
}

void ClusterAdmin::remove_node(NodeId node_id, std::chrono::seconds timeout, bool accepts_data_loss) {
  const auto deadline = Clock::now() + timeout;
  repeat_after_rebuild(timeout, [&] { begin_removal(node_id, accepts_data_loss); });
  auto publication_time = Clock::now() + kPublicationInterval;
  bool has_failed = false;
  ClusterView view;
  for (std::string logged_obstacle;; std::this_thread::sleep_for(kPollInterval)) {
    std::string obstacle;
    try {
      if (std::exchange(has_failed, false)) {
        reconnect_client();
        begin_removal(node_id, accepts_data_loss);  // A rebuilt etcd may lack it.
      }
      obstacle = advance_removal(*etcd_.client, node_id, accepts_data_loss);
      if (obstacle.empty() || Clock::now() >= publication_time) {
        view = fetch_view(*etcd_.client);
        await_publication_(*etcd_.client);
        publication_time = Clock::now() + kPublicationInterval;
      }
      if (obstacle.empty()) break;
    } catch (const std::runtime_error& error) {
      // Also a refusal of begin_removal: after a rebuild, no node is healthy at first.
      has_failed = true;
      obstacle += (obstacle.empty() ? "" : "; ") + std::string(error.what());
    }
    if (Clock::now() > deadline) {
      throw UnavailableError(
          fmt::format("the removal of node {} continues, so leave it running: {}", node_id, obstacle));
    }
    if (std::exchange(logged_obstacle, obstacle) != obstacle)
      spdlog::info("removing node {}: {}", node_id, obstacle);
  }
  const File lock = directory_.acquire_lock();
  update_seeds(view);
}

void ClusterAdmin::begin_removal(NodeId node_id, bool accepts_data_loss) {
  const File lock = directory_.acquire_lock();
  const std::string prefix = kRemovedPrefix;
  for (const auto deadline = Clock::now() + kRemovalRetryDuration;;
       std::this_thread::sleep_for(kPollInterval)) {
    const ClusterView view = fetch_view(*etcd_.client);
    if (view.removed_nodes.contains(node_id)) return;
    const NodeId added_node = directory_.read_added_node();
    if (!view.has_node_id(node_id) && !directory_.load_nodes().contains(node_id) &&
        (added_node == 0 || node_id > added_node))
      throw InvalidInputError(fmt::format("the cluster has no node {}", node_id));
    if (!accepts_data_loss) require_added_node(view, added_node);
    if (view.get_healthy_node_ids().size() == (view.is_healthy(node_id) ? 1 : 0)) {
      // After a rebuild, the members have yet to register again.
      const bool has_other_member = std::ranges::any_of(
          view.nodes, [&](const auto& entry) { return entry.first != node_id && entry.second.is_member(); });
      if (has_other_member && Clock::now() < deadline) continue;
      throw InvalidInputError(fmt::format("cannot remove node {}: no other node is healthy", node_id));
    }
    // Concurrent commands must not each rely on the node that the other removes.
    const Transaction removal{
        {compare_no_write_after(prefix, prefix + '~', view.revision)},
        {make_put(make_node_key(prefix, node_id), ""), make_delete(make_node_key(kPendingPrefix, node_id))}};
    try {
      if (etcd_.client->commit_transaction(removal).succeeded) return;
    } catch (const UnavailableError&) {
      if (Clock::now() > deadline) throw;
    }
  }
}

/// The voters, and evenly spaced other nodes that can name the voters' successors.
std::vector<NodeAddress> ClusterAdmin::choose_seeds(const ClusterView& view) const {
  std::vector<NodeAddress> seeds;
  std::vector<NodeAddress> others;
  for (const auto& [node_id, config] : directory_.load_nodes()) {
    const NodeInfo node = view.nodes.contains(node_id) ? view.nodes.at(node_id) : NodeInfo{config.address};
    if (node.voter || !(node.retired || view.removed_nodes.contains(node_id)))
      (node.voter ? seeds : others).push_back(node.address);
  }
  const std::size_t other_count =
      std::min(others.size(), kMaxSeedCount - std::min(seeds.size(), kMaxSeedCount));
  for (std::size_t index = 0; index < other_count; ++index)
    seeds.push_back(others[index * others.size() / other_count]);
  return seeds;
}

void ClusterAdmin::update_seeds(const ClusterView& view) const {
  directory_.record_formation();
  const std::vector<NodeAddress> seeds = choose_seeds(view);
  for (const auto& [node_id, config] : directory_.load_nodes()) {
    if (config.seeds != seeds || !config.initial_voters.empty())
      replace_seeds(seeds, directory_.get_node_config_file(node_id));
  }
  std::set<NodeId> retired_nodes;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.retired) retired_nodes.insert(node_id);
  }
  directory_.record_retired_nodes(retired_nodes);
}

}  // namespace dfamin
