#include "cluster/provisioning/cluster_directory.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <fstream>

#include "cluster/membership/voter_selection.h"
#include "config/credentials.h"
#include "config/node_files.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t kDefaultApiPort = 7400;
constexpr std::size_t kClusterNameBytes = 8;
constexpr std::size_t kClientTokenBytes = 32;
/// Limits the lease renewals of all nodes to 400 a second. See journal/control-plane.md.
constexpr std::size_t kNodesPerTimeoutSecond = 100;

/// Gives each node its API port and the next three ports that no node of the same host uses.
class PortAllocator {
 public:
  void reserve_port(const std::string& host, std::uint16_t port) {
    if (!used_ports_.emplace(host, port).second)
      throw InvalidInputError(fmt::format("port {} of host {} is used twice", port, host));
  }

  /// Requires that `entry.api_port`, if set, is reserved.
  NodeAddress assign_address(NodeId node_id, const HostEntry& entry) {
    unsigned next_port = entry.api_port.value_or(kDefaultApiPort);
    const auto take_port = [&]() -> std::uint16_t {
      while (!used_ports_.emplace(entry.host, next_port).second) ++next_port;
      if (next_port > UINT16_MAX)
        throw InvalidInputError(fmt::format("host {} needs ports above {}", entry.host, UINT16_MAX));
      return next_port;
    };
    return {node_id,     entry.host,  entry.api_port ? *entry.api_port : take_port(),
            take_port(), take_port(), take_port()};
  }

 private:
  std::set<std::pair<std::string, unsigned>> used_ports_;
};

std::string choose_listen_host(const std::string& host) {
  if (is_loopback_host(host)) return host == "localhost" ? "127.0.0.1" : host;
  if (host.find(':') != std::string::npos) return "::";
  return host.find_first_not_of("0123456789.") == std::string::npos ? "0.0.0.0" : kAllAddresses;
}

void write_certified_key(const CertifiedKey& key, const fs::path& certificate_file,
                         const fs::path& key_file) {
  create_private_directory(key_file.parent_path());
  write_file_atomically(certificate_file, key.certificate, kPrivateFileMode);
  write_file_atomically(key_file, key.private_key, kPrivateFileMode);
}

fs::path get_authority_key_file(const fs::path& directory) { return directory / "authority/ca.key"; }

fs::path get_retired_nodes_file(const fs::path& directory) { return directory / "retired-nodes"; }

/// The first file of a new cluster. Its last step renames it to client.toml, so no complete cluster has it.
fs::path get_creation_marker(const fs::path& directory) { return directory / "client.toml.incomplete"; }

std::set<NodeId> list_node_ids(const fs::path& directory) {
  constexpr std::string_view kPrefix = "node-";
  std::set<NodeId> node_ids;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    NodeId node_id = 0;
    if (name.starts_with(kPrefix) && absl::SimpleAtoi(name.substr(kPrefix.size()), &node_id) &&
        fs::exists(entry.path() / "node.toml"))
      node_ids.insert(node_id);
  }
  return node_ids;
}

}  // namespace

bool is_loopback_host(const std::string& host) {
  in_addr address{};
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && inet_pton(AF_INET, host.c_str(), &address) == 1);
}

ClusterDirectory::ClusterDirectory(const fs::path& path) : path_(fs::absolute(path)) {
  if (fs::exists(path_) && !fs::is_directory(path_))
    throw InvalidInputError(fmt::format("{} is not a directory", path_.string()));
}

fs::path ClusterDirectory::get_node_directory(NodeId node_id) const {
  return path_ / fmt::format("node-{}", node_id);
}

TransportCredentials ClusterDirectory::get_operator_credentials() const {
  return {path_ / "authority/ca.pem", path_ / "authority/operator.pem", path_ / "authority/operator.key"};
}

File ClusterDirectory::acquire_lock() const {
  create_private_directory(path_);
  File file(path_ / "lock", O_RDWR | O_CREAT, kPrivateFileMode);
  if (flock(file.get_descriptor(), LOCK_EX) != 0) throw_file_error("lock", path_ / "lock");
  return file;
}

bool ClusterDirectory::has_cluster() const { return fs::exists(get_client_config_file()); }

std::map<NodeId, NodeConfig> ClusterDirectory::load_nodes() const {
  std::map<NodeId, NodeConfig> nodes;
  if (fs::exists(path_)) {
    for (const NodeId node_id : list_node_ids(path_))
      nodes.emplace(node_id, load_node_config(get_node_config_file(node_id)));
  }
  if (nodes.empty()) throw InvalidInputError(fmt::format("{} holds no cluster", path_.string()));
  return nodes;
}

void ClusterDirectory::create_cluster(const std::vector<HostEntry>& hosts,
                                      const NodeSettings& settings) const {
  const std::set<NodeId> earlier_ids = fs::exists(path_) ? list_node_ids(path_) : std::set<NodeId>();
  const auto has_started = [&](NodeId node_id) {
    return fs::exists(NodeFiles(load_node_config(get_node_config_file(node_id))).lock);
  };
  if (has_cluster() || (fs::exists(get_creation_marker(path_))
                            ? std::ranges::any_of(earlier_ids, has_started)
                            : fs::exists(get_authority_key_file(path_)) || !earlier_ids.empty())) {
    throw InvalidInputError(fmt::format("{} already holds a cluster or some of its files", path_.string()));
  }
  PortAllocator ports;
  for (const HostEntry& entry : hosts) {
    if (entry.api_port) ports.reserve_port(entry.host, *entry.api_port);
  }
  std::vector<NodeAddress> addresses;
  std::vector<VoterCandidate> candidates;
  for (NodeId node_id = 0; node_id < hosts.size(); ++node_id) {
    addresses.push_back(ports.assign_address(node_id, hosts[node_id]));
    candidates.push_back(
        {.node_id = node_id, .host = hosts[node_id].host, .zone = hosts[node_id].zone, .position = node_id});
  }

  NodeConfig config;
  config.cluster_name = generate_token(kClusterNameBytes);
  config.tokens = {{generate_token(kClientTokenBytes)}, {generate_token(kClientTokenBytes)}};
  config.failure_timeout =
      std::max(config.failure_timeout, std::chrono::seconds(hosts.size() / kNodesPerTimeoutSecond));
  for (const HostEntry& entry : hosts) config.initial_hosts.push_back(entry.host);
  for (const NodeId voter : select_voters(candidates)) {
    config.initial_voters.push_back(voter);
    config.seeds.push_back(addresses[voter]);
  }

  create_private_directory(path_);
  write_file_atomically(get_creation_marker(path_), "", kPrivateFileMode);
  for (const NodeId node_id : earlier_ids) {  // The interrupted command may have had more hosts.
    fs::remove(get_node_config_file(node_id));
    sync_directory(get_node_directory(node_id));
  }
  const CertifiedKey authority = generate_certificate_authority(config.cluster_name);
  const TransportCredentials files = get_operator_credentials();
  write_certified_key(authority, files.ca_file, get_authority_key_file(path_));
  write_certified_key(issue_node_certificate(authority, "operator", "localhost"), files.certificate_file,
                      files.key_file);
  for (const NodeAddress& address : addresses) {
    config.address = address;
    config.zone = hosts[address.id].zone;
    config.nodes_per_host = std::ranges::count(hosts, address.host, &HostEntry::host);
    write_node(config, settings);
  }
  write_file_atomically(path_ / "read-only.token", config.tokens.read_only.front() + "\n", kPrivateFileMode);
  write_client_config();
}

NodeAddress ClusterDirectory::create_node(
    NodeId node_id, const HostEntry& host, const NodeSettings& settings,
    const std::vector<NodeAddress>& seeds,
    const std::function<void(const NodeAddress&)>& claim_address) const {
  const std::map<NodeId, NodeConfig> nodes = load_nodes();
  if (load_unretired_nodes().size() >= kMaxNodeCount) {
    throw InvalidInputError(
        fmt::format("a cluster has at most {} nodes; use 'cluster remove' first", kMaxNodeCount));
  }
  const NodeConfig& existing = nodes.begin()->second;
  NodeConfig config;
  config.cluster_name = existing.cluster_name;
  config.zone = host.zone;
  config.etcd_binary = existing.etcd_binary;
  config.tokens = existing.tokens;
  config.failure_timeout = existing.failure_timeout;
  config.upload_expiry = existing.upload_expiry;
  config.disk_reserve_bytes = existing.disk_reserve_bytes;
  config.no_disk_rollback = existing.no_disk_rollback;
  config.initial_hosts = existing.initial_hosts;
  config.seeds = seeds;
  PortAllocator ports;
  for (const auto& [other_id, other] : nodes) {
    const NodeAddress& address = other.address;
    if (address.host != host.host) continue;
    ++config.nodes_per_host;
    for (const auto port :
         {address.api_port, address.peer_port, address.etcd_client_port, address.etcd_peer_port})
      ports.reserve_port(host.host, port);
  }
  if (host.api_port) ports.reserve_port(host.host, *host.api_port);
  config.address = ports.assign_address(node_id, host);
  claim_address(config.address);
  write_node(config, settings);
  write_client_config(node_id);
  return config.address;
}

void ClusterDirectory::record_formation() const {
  for (const NodeId node_id : list_node_ids(path_))
    record_formation_beside_config(load_node_config(get_node_config_file(node_id)));
}

void ClusterDirectory::record_retired_nodes(const std::set<NodeId>& node_ids) const {
  if (node_ids.empty() && !fs::exists(get_retired_nodes_file(path_))) return;
  write_file_atomically(get_retired_nodes_file(path_), fmt::format("{}\n", fmt::join(node_ids, " ")));
  write_client_config();
}

std::map<NodeId, NodeConfig> ClusterDirectory::load_unretired_nodes() const {
  std::map<NodeId, NodeConfig> nodes = load_nodes();
  std::ifstream file(get_retired_nodes_file(path_));
  // A client.toml needs an endpoint.
  for (NodeId node_id = 0; nodes.size() > 1 && file >> node_id;) nodes.erase(node_id);
  return nodes;
}

void ClusterDirectory::retire_node(NodeId node_id) const {
  fs::rename(get_node_directory(node_id), path_ / fmt::format("removed-node-{}", node_id));
  write_client_config();
}

void ClusterDirectory::write_node(NodeConfig config, const NodeSettings& settings) const {
  const fs::path directory = get_node_directory(config.address.id);
  config.listen_host = choose_listen_host(config.address.host);
  config.thread_count = settings.thread_count;
  config.memory_limit_bytes = settings.memory_limit_bytes;
  config.no_disk_rollback |= settings.no_disk_rollback;
  if (!settings.data_root.empty()) {
    config.data_directory = settings.data_root / directory.filename();
    config.runtime_directory = config.data_directory.string() + ".run";
  }

  const CertifiedKey authority{read_file(get_operator_credentials().ca_file),
                               read_file(get_authority_key_file(path_))};
  create_private_directory(directory);
  if (settings.data_root.empty()) create_private_directory(directory / config.data_directory);
  write_certified_key(issue_node_certificate(authority, directory.filename(), config.address.host),
                      directory / config.credentials.certificate_file,
                      directory / config.credentials.key_file);
  write_file_atomically(directory / config.credentials.ca_file, authority.certificate, kPrivateFileMode);
  save_node_config(config, get_node_config_file(config.address.id));
}

NodeId ClusterDirectory::read_added_node() const try {
  return load_client_config(get_client_config_file()).added_node;
} catch (const InvalidInputError& error) {
  spdlog::debug("client.toml has no added_node: {}", error.what());
  return 0;
}

void ClusterDirectory::write_client_config(NodeId added_node) const {
  ClientConfig client{.ca_certificate = read_file(get_operator_credentials().ca_file)};
  for (const auto& [node_id, node] : load_unretired_nodes()) {
    client.endpoints.push_back(node.address.get_api_url());
    client.token = node.tokens.client.front();
  }
  client.added_node = std::max(added_node, read_added_node());
  const fs::path marker = get_creation_marker(path_);
  if (fs::exists(marker)) {
    save_client_config(client, marker);
    fs::rename(marker, get_client_config_file());
    sync_directory(path_);
  } else {
    save_client_config(client, get_client_config_file());
  }
}

}  // namespace dfamin
