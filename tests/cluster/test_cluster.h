// Nodes that consist of a transport and a Membership only. They run in this process, with real etcd members.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "cluster/membership/membership.h"
#include "cluster/membership/records.h"
#include "cluster/provisioning/cluster_admin.h"
#include "cluster/provisioning/local_cluster.h"
#include "config/node_files.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/wait_until.h"

namespace dfamin {

class ClusterTest : public testing::Test {
 protected:
  /// ThreadSanitizer cannot see how spdlog synchronizes its initialization.
  ClusterTest() { spdlog::default_logger(); }
  ~ClusterTest() override { stop_all_nodes(); }

  void create_cluster(std::size_t node_count) {
    get_directory().create_cluster(allocate_loopback_hosts(node_count), {});
  }

  void start_cluster(std::size_t node_count) {
    create_cluster(node_count);
    for (NodeId node_id = 0; node_id < node_count; ++node_id) start_node(node_id);
    wait_until_settled();
  }

  /// These nodes store no records.
  ClusterAdmin make_admin() const {
    return ClusterAdmin(get_directory(), [](EtcdClient&) {});
  }

  NodeId add_node() {
    return make_admin().add_node(allocate_loopback_hosts(1, get_directory().load_nodes()).front(), {});
  }

  void start_node(NodeId node_id, const std::string& program_version = get_program_version()) {
    NodeConfig config = get_config(node_id);
    config.program_version = program_version;
    nodes_[node_id] = std::make_unique<Node>(config);
  }

  void stop_node(NodeId node_id) { nodes_.erase(node_id); }

  void stop_all_nodes() {
    std::vector<std::jthread> threads;
    for (auto& entry : nodes_) threads.emplace_back([&entry] { entry.second.reset(); });
    threads.clear();
    nodes_.clear();
  }

  /// Waits until all running nodes see exactly each other as alive, one of them as the coordinator, and no
  /// pending change of the voters.
  void wait_until_settled() {
    // A TLS handshake for each member and poll would load a busy machine, and often time out on it.
    std::map<NodeId, EtcdClient> members;
    for (const auto& [node_id, node] : nodes_) {
      EtcdClientOptions options = get_member_options(node_id);
      options.tracks_history = false;  // The member may be replaced between two polls.
      members.emplace(node_id, std::move(options));
    }
    std::string obstacle;
    if (!wait_until([&] { return (obstacle = describe_unsettled_node(members)).empty(); }))
      throw std::runtime_error("the cluster does not settle: " + obstacle);
  }

  /// A client of the one member on `node_id`.
  EtcdClient connect_member(NodeId node_id) const { return EtcdClient(get_member_options(node_id)); }

  ClusterDirectory get_directory() const { return ClusterDirectory(directory_.get_path() / "cluster"); }
  Membership& get_node(NodeId node_id) { return nodes_.at(node_id)->membership; }
  EtcdClient& get_etcd(NodeId node_id) { return get_node(node_id).get_etcd(); }

  NodeConfig get_config(NodeId node_id) const {
    return load_node_config(get_directory().get_node_config_file(node_id));
  }

 private:
  struct Node {
    explicit Node(const NodeConfig& config)
        : lock(lock_node_directories(config)),
          transport(make_transport_options(config)),
          membership(config, transport) {}
    File lock;
    Transport transport;
    Membership membership;
  };

  EtcdClientOptions get_member_options(NodeId node_id) const {
    const NodeConfig config = get_config(node_id);
    return {.endpoints = {config.address.get_etcd_client_url()}, .credentials = config.credentials};
  }

  /// Returns an empty string if all nodes have settled.
  std::string describe_unsettled_node(std::map<NodeId, EtcdClient>& members) const {
    std::vector<NodeId> voters;
    for (const auto& [node_id, node] : nodes_) {
      const auto view = node->membership.get_view();
      if (const std::string obstacle = describe_unsettled_view(*view); !obstacle.empty())
        return fmt::format("node {}: {}", node_id, obstacle);
      if (view->desired_voters.contains(node_id)) voters.push_back(node_id);
    }
    for (const NodeId node_id : voters) {
      if (const std::string obstacle = describe_missing_vote(node_id, members.at(node_id)); !obstacle.empty())
        return fmt::format("node {}: {}", node_id, obstacle);
    }
    return "";
  }

  std::string describe_unsettled_view(const ClusterView& view) const {
    if (!view.coordinator || !nodes_.contains(view.coordinator->node_id)) return "no coordinator runs";
    if (view.nodes.size() < nodes_.size()) return fmt::format("it knows only {} nodes", view.nodes.size());
    for (const auto& [node_id, node] : view.nodes) {
      if (node.alive != nodes_.contains(node_id))
        return fmt::format("node {} has alive={}", node_id, node.alive);
    }
    const bool has_desired_voters =
        !view.desired_voters.empty() && get_voter_record(view).current == view.desired_voters;
    return has_desired_voters ? "" : "the voters are not the desired ones";
  }

  std::string describe_missing_vote(NodeId node_id, EtcdClient& member) const try {
    member.get_key("any");
    return std::filesystem::exists(NodeFiles(get_config(node_id)).members) ? "" : "it has no list of members";
  } catch (const UnavailableError& error) {
    return fmt::format("its etcd member serves no read: {}", error.what());
  }

  TemporaryDirectory directory_;
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
};

/// Repeats a write whose outcome is unknown, as it is right after etcd's leader has stopped.
inline void put_with_retries(EtcdClient& etcd, const std::string& key, const std::string& value) {
  EXPECT_TRUE(wait_until([&] {
    try {
      return etcd.put_key(key, value) > 0;
    } catch (const UnavailableError&) {
      return false;
    }
  }));
}

}  // namespace dfamin
