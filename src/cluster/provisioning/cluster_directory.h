#pragma once

#include <functional>
#include <map>
#include <set>

#include "api/client_config.h"
#include "base/file.h"
#include "cluster/provisioning/hosts_file.h"
#include "config/node_config.h"

namespace dfamin {

/// The operator's choices for new nodes. Zero means that a node takes its share of its machine.
struct NodeSettings {
  unsigned thread_count = 0;
  std::uint64_t memory_limit_bytes = 0;
  /// If set, node I uses node-I and node-I.run below `data_root`, and writes nothing beside its node.toml.
  std::filesystem::path data_root;
  bool no_disk_rollback = false;  ///< See NodeConfig.
};

/// The operator's directory: client.toml, read-only.token, the CA and the operator's certificate in
/// authority/, and a self-contained directory node-I for each node.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_client_config_file() const { return path_ / "client.toml"; }
  std::filesystem::path get_node_directory(NodeId node_id) const;
  std::filesystem::path get_node_config_file(NodeId node_id) const {
    return get_node_directory(node_id) / "node.toml";
  }
  /// They give access to etcd.
  TransportCredentials get_operator_credentials() const;

  /// Creates the directory if necessary, and waits for the lock that serializes the commands that change it.
  [[nodiscard]] File acquire_lock() const;

  bool has_cluster() const;
  /// Throws InvalidInputError unless the directory holds a cluster.
  std::map<NodeId, NodeConfig> load_nodes() const;

  /// Generates a cluster with one node per entry. Throws InvalidInputError, and writes nothing, if the
  /// directory already holds a cluster or some of its files, or if ports conflict. It replaces the files of
  /// an interrupted call, unless a node has started from them.
  void create_cluster(const std::vector<HostEntry>& hosts, const NodeSettings& settings) const;

  /// Generates the directory of one more node. Throws InvalidInputError if its port is taken, or if the
  /// cluster has kMaxNodeCount nodes. Writes nothing if `claim_address` throws.
  NodeAddress create_node(
      NodeId node_id, const HostEntry& host, const NodeSettings& settings,
      const std::vector<NodeAddress>& seeds,
      const std::function<void(const NodeAddress&)>& claim_address = [](const NodeAddress&) {}) const;

  /// Records in each node's directory that the cluster has formed, so that a machine that is reinstalled from
  /// it forms no second one.
  void record_formation() const;

  /// The `added_node` of client.toml, or 0 if the file is missing or invalid.
  NodeId read_added_node() const;

  /// The file keeps its `added_node` if that is higher.
  void write_client_config(NodeId added_node = 0) const;

  /// Leaves these nodes out of client.toml and of the limit kMaxNodeCount, until the next call. The endpoint
  /// of a destroyed machine costs each client a timeout.
  void record_retired_nodes(const std::set<NodeId>& node_ids) const;

  /// Renames node-I to removed-node-I.
  void retire_node(NodeId node_id) const;

 private:
  std::map<NodeId, NodeConfig> load_unretired_nodes() const;
  void write_node(NodeConfig config, const NodeSettings& settings) const;

  std::filesystem::path path_;
};

/// Whether `host` can only mean the machine itself.
bool is_loopback_host(const std::string& host);

}  // namespace dfamin
