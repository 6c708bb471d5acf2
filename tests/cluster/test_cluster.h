// Nodes that consist of a transport and a Membership only. They run in this process, with real etcd members.
#pragma once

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
    const auto is_settled = [this](const auto& entry) {
      const auto view = entry.second->membership.get_view();
      const auto is_current = [this](const auto& node) {
        return node.second.alive == nodes_.contains(node.first);
      };
      return view->coordinator && nodes_.contains(view->coordinator->node_id) &&
             view->nodes.size() >= nodes_.size() && std::ranges::all_of(view->nodes, is_current) &&
             !view->desired_voters.empty() && get_voter_record(*view).current == view->desired_voters &&
             (!view->desired_voters.contains(entry.first) || is_voting(entry.first));
    };
    if (!wait_until([&] { return std::ranges::all_of(nodes_, is_settled); }))
      throw std::runtime_error("the cluster does not settle");
  }

  /// A client of the one member on `node_id`.
  EtcdClient connect_member(NodeId node_id) const {
    const NodeConfig config = get_config(node_id);
    return EtcdClient(
        {.endpoints = {config.address.get_etcd_client_url()}, .credentials = config.credentials});
  }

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

  bool is_voting(NodeId node_id) const try {
    EtcdClient member = connect_member(node_id);
    member.get_key("any");
    return std::filesystem::exists(NodeFiles(get_config(node_id)).members);
  } catch (const UnavailableError&) {
    return false;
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
