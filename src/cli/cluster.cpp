// dfamin cluster up, down, init, bootstrap, resume, status, wait, add, remove and recover.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/memory_budget.h"
#include "cli/cluster_status.h"
#include "cli/commands.h"
#include "client/api_client.h"
#include "cluster/provisioning/bootstrap.h"
#include "cluster/provisioning/cluster_admin.h"
#include "cluster/provisioning/local_cluster.h"
#include "cluster/provisioning/recovery.h"
#include "config/node_files.h"
#include "etcd/supervisor/etcd_command.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kMaxThreadCount = 1024;
constexpr int kMaxOptionValue = std::numeric_limits<int>::max();

struct ClusterArguments {
  std::string directory;
  std::string config_file;
  std::string node_config_file;
  std::string hosts_file;
  std::string host;
  std::string zone;
  std::string data_root;
  NodeId node_id = 0;
  unsigned node_count = 0;
  unsigned thread_count = 0;
  unsigned memory_limit_mib = 0;
  unsigned start_timeout_seconds = 120;
  unsigned removal_timeout_seconds = 3600;
  bool print_json = false;
  bool accepts_data_loss = false;
  bool no_disk_rollback = false;

  NodeSettings get_node_settings() const {
    return {thread_count, std::uint64_t{memory_limit_mib} << 20, data_root, no_disk_rollback};
  }

  /// A client.toml may be the one in the operator's directory.
  ClusterDirectory find_directory() const {
    return ClusterDirectory(directory.empty() ? (fs::path(".") / config_file).parent_path()
                                              : fs::path(directory));
  }

  ClientConfig load_client() const {
    if (!directory.empty()) return load_client_config(ClusterDirectory(directory).get_client_config_file());
    if (config_file.empty()) throw InvalidInputError("--config, --directory or DFAMIN_CONFIG is required");
    return load_client_config(config_file);
  }
};

/// Whether `node` is admitted, accepts jobs, knows the voters and sees all of `nodes` alive, or is removed.
bool is_node_ready(ClientConfig client, const NodeConfig& node,
                   const std::map<NodeId, NodeConfig>& nodes) try {
  client.endpoints = {node.address.get_api_url()};
  const json status = ApiClient(client, {.timeout = 0ms}).get_cluster_status();
  const std::size_t alive_count = std::ranges::count_if(status.at("nodes"), [&](const json& entry) {
    // The field `healthy` is also true for a node that has not replied, and so may not be admitted.
    const bool is_healthy =
        entry.at("id") == node.address.id ? entry.at("state") == "healthy" : entry.at("healthy").get<bool>();
    return nodes.contains(entry.at("id")) && (is_healthy || entry.at("removed"));
  });
  return accepts_jobs(status) && alive_count == nodes.size();
} catch (const UnavailableError& error) {
  return std::string_view(error.what()).find(kRemovedNodeMessage) != std::string_view::npos;
}

void start_nodes(const ClusterDirectory& directory, const std::map<NodeId, NodeConfig>& nodes,
                 const ClusterArguments& arguments) {
  find_etcd_program(nodes.begin()->second.etcd_binary);
  const ClientConfig client = load_client_config(directory.get_client_config_file());
  start_local_nodes(
      directory, nodes, fs::read_symlink("/proc/self/exe"),
      [&](const NodeConfig& node) { return is_node_ready(client, node, nodes); },
      std::chrono::seconds(arguments.start_timeout_seconds));
}

void start_cluster(const ClusterArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  if (!directory.has_cluster()) {
    if (arguments.node_count == 0) throw InvalidInputError("--nodes is required to create a cluster");
    const File lock = directory.acquire_lock();
    if (!directory.has_cluster())
      directory.create_cluster(allocate_loopback_hosts(arguments.node_count), arguments.get_node_settings());
  }
  const std::map<NodeId, NodeConfig> nodes = directory.load_nodes();
  if (arguments.node_count != 0 && arguments.node_count != nodes.size()) {
    throw InvalidInputError(
        fmt::format("--nodes is {}, but the cluster has {}; use 'cluster add' or 'cluster remove'",
                    arguments.node_count, nodes.size()));
  }
  const NodeSettings settings = arguments.get_node_settings();
  for (const auto& [node_id, node] : nodes) {
    if (!is_loopback_host(node.address.host)) {
      throw InvalidInputError(
          fmt::format("node {} belongs on {}; run 'dfamin node' there", node_id, node.address.host));
    }
    if ((settings.thread_count != 0 && settings.thread_count != node.thread_count) ||
        (settings.memory_limit_bytes != 0 && settings.memory_limit_bytes != node.memory_limit_bytes)) {
      throw InvalidInputError(fmt::format("--threads and --memory-mib apply only to new nodes; edit {}",
                                          directory.get_node_config_file(node_id).string()));
    }
  }
  const std::jthread confirmation = start_voter_confirmation(directory);
  start_nodes(directory, nodes, arguments);
  fmt::print(stderr, "The cluster is up. For clients: DFAMIN_CONFIG={}\n",
             directory.get_client_config_file().string());
}

bool is_node_answering(ClientConfig client, const NodeConfig& node) try {
  client.endpoints = {node.address.get_api_url()};
  ApiClient(client, {.timeout = 0ms}).get_cluster_status();
  return true;
} catch (const UnavailableError&) {
  return false;
}

void stop_cluster(const ClusterArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  const std::map<NodeId, NodeConfig> nodes = directory.load_nodes();
  if (!stop_local_nodes(directory, nodes))
    throw UnavailableError("a node still runs after SIGKILL; check its disk");
  std::vector<std::string> names;
  for (const auto& [node_id, node] : nodes) {
    // A node that has ever run from this directory has left its lock file.
    if (!fs::exists(NodeFiles(node).lock) &&
        (!is_loopback_host(node.address.host) || is_node_answering(arguments.load_client(), node)))
      names.push_back(fmt::format("node {} ({})", node_id, node.address.host));
  }
  if (!names.empty()) {
    throw InvalidInputError(
        fmt::format("cannot stop nodes that do not run from {} on this machine: {}; stop them on their hosts",
                    directory.get_path().string(), fmt::join(names, ", ")));
  }
}

void initialize_cluster(const ClusterArguments& arguments) {
  const std::vector<HostEntry> hosts = read_hosts_file(arguments.hosts_file);
  const ClusterDirectory directory(arguments.directory);
  const File lock = directory.acquire_lock();
  directory.create_cluster(hosts, arguments.get_node_settings());
  for (NodeId node_id = 0; node_id < hosts.size(); ++node_id)
    fmt::print("{} {}\n", hosts[node_id].host, directory.get_node_directory(node_id).string());
  fmt::print(stderr,
             "Copy each node directory to its host, and run 'dfamin node --config node.toml' there.\n");
}

void bootstrap_from_majority(const ClusterArguments& arguments) {
  bootstrap_cluster(ClusterDirectory(arguments.directory),
                    std::chrono::seconds(arguments.start_timeout_seconds));
  fmt::print(stderr, "The cluster has formed. Absent nodes join it when they start.\n");
}

void resume_from_majority(const ClusterArguments& arguments) {
  resume_cluster(ClusterDirectory(arguments.directory),
                 std::chrono::seconds(arguments.start_timeout_seconds));
  fmt::print(stderr, "The cluster has a quorum.\n");
}

/// For a command that has seen a quorum.
void record_formation(const ClusterArguments& arguments) try {
  const ClusterDirectory directory = arguments.find_directory();
  if (std::error_code error; fs::exists(directory.get_operator_credentials().key_file, error))
    directory.record_formation();
} catch (const std::exception& error) {
  spdlog::warn("cannot record that the cluster has formed: {}", error.what());
}

void print_status(const ClusterArguments& arguments) {
  print_cluster_status(arguments.load_client(), arguments.print_json);
  record_formation(arguments);
}

void wait_for_nodes(const ClusterArguments& arguments) {
  const std::jthread confirmation = start_voter_confirmation(arguments.find_directory());
  wait_for_cluster(arguments.load_client(), arguments.node_count,
                   std::chrono::seconds(arguments.start_timeout_seconds));
  record_formation(arguments);
}

void add_node(const ClusterArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  directory.load_nodes();  // Rejects a wrong path before the lock creates it.
  std::optional<File> lock = directory.acquire_lock();
  const std::map<NodeId, NodeConfig> nodes = directory.load_nodes();
  const NodeConfig& newest = nodes.rbegin()->second;
  const bool is_local = arguments.host.empty();
  if (is_local && !is_loopback_host(newest.address.host))
    throw InvalidInputError("HOST is required for a cluster of real machines");
  const HostEntry host =
      is_local
          ? allocate_loopback_hosts(1, nodes).front()
          : parse_host_entry(arguments.zone.empty() ? arguments.host : arguments.host + " " + arguments.zone);
  NodeSettings settings = arguments.get_node_settings();
  if (is_local && settings.thread_count == 0) settings.thread_count = newest.thread_count;
  if (is_local && settings.memory_limit_bytes == 0) settings.memory_limit_bytes = newest.memory_limit_bytes;
  const NodeId node_id = ClusterAdmin(directory).add_node(host, settings);
  lock.reset();
  const std::string node_directory = directory.get_node_directory(node_id);
  if (is_local) {
    start_nodes(directory, {{node_id, load_node_config(directory.get_node_config_file(node_id))}}, arguments);
    fmt::print(stderr, "Node {} has joined.\n", node_id);
  } else {
    fmt::print(stderr, "Copy {} to {}, and run 'dfamin node --config node.toml' there.\n", node_directory,
               host.host);
  }
  if (arguments.print_json) fmt::print("{}\n", json{{"id", node_id}, {"directory", node_directory}}.dump(2));
}

void remove_node(const ClusterArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  ClusterAdmin(directory).remove_node(arguments.node_id,
                                      std::chrono::seconds(arguments.removal_timeout_seconds),
                                      arguments.accepts_data_loss);
  const File lock = directory.acquire_lock();
  if (const fs::path config_file = directory.get_node_config_file(arguments.node_id);
      fs::exists(config_file)) {
    if (!stop_local_nodes(directory, {{arguments.node_id, load_node_config(config_file)}}))
      fmt::print(stderr, "The killed process of node {} ends when its disk responds.\n", arguments.node_id);
    directory.retire_node(arguments.node_id);
  }
  fmt::print(stderr, "Node {} is removed. The cluster no longer needs its process or its data.\n",
             arguments.node_id);
}

void rebuild_etcd(const ClusterArguments& arguments) {
  if (!arguments.node_config_file.empty()) {
    request_rebuild_at_start(load_node_config(arguments.node_config_file));
    return fmt::print(
        stderr, "At its next start, this node rebuilds etcd from the nodes that answer. Start them all.\n");
  }
  if (arguments.directory.empty()) throw InvalidInputError("--directory is required");
  const std::vector<NodeId> silent_nodes = recover_cluster(
      ClusterDirectory(arguments.directory), {arguments.accepts_data_loss, arguments.no_disk_rollback,
                                              std::chrono::seconds(arguments.start_timeout_seconds)});
  fmt::print(stderr, "etcd is rebuilt.\n");
  if (!silent_nodes.empty()) {
    fmt::print(stderr,
               "The nodes {} rejoin when they start. Run 'dfamin cluster remove' for those that cannot.\n",
               fmt::join(silent_nodes, ", "));
  }
}

void add_resource_options(CLI::App& command, ClusterArguments& arguments) {
  command
      .add_option("--threads", arguments.thread_count, "Computing threads per node [its share of the cores]")
      ->check(CLI::Range(1, kMaxThreadCount));
  command
      .add_option("--memory-mib", arguments.memory_limit_mib, "Memory per node [its share of the machine]")
      ->check(CLI::Range(int{kMinMemoryLimitBytes >> 20}, kMaxOptionValue));
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App* cluster =
      app.add_subcommand("cluster", "Create, inspect and change clusters")->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               void (*run_command)(const ClusterArguments&)) {
    return cluster->add_subcommand(name, description)->callback([=] { run_command(*arguments); });
  };
  CLI::App* up =
      add_command("up", "Start a cluster on this machine, or restart its stopped nodes", start_cluster);
  CLI::App* down = add_command("down", "Stop the nodes on this machine and keep their data", stop_cluster);
  CLI::App* init =
      add_command("init", "Write configuration and credentials for real machines", initialize_cluster);
  CLI::App* bootstrap = add_command("bootstrap", "Form a new cluster although some initial voters are absent",
                                    bootstrap_from_majority);
  CLI::App* resume =
      add_command("resume", "Let rebooted voters resume without the silent ones", resume_from_majority);
  CLI::App* status = add_command("status", "List the nodes and the coordinator", print_status);
  CLI::App* wait =
      add_command("wait", "Wait until jobs are accepted and enough nodes are healthy", wait_for_nodes);
  CLI::App* add = add_command("add", "Add a node to a running cluster", add_node);
  CLI::App* remove =
      add_command("remove", "Move a node's duties and data to the others, for good", remove_node);
  CLI::App* recover =
      add_command("recover", "Rebuild etcd from the records of the running nodes", rebuild_etcd);

  for (CLI::App* command : {up, down, init, bootstrap, resume, status, wait, add, remove, recover}) {
    command->add_option("--directory", arguments->directory, "The cluster's directory")
        ->required(command != status && command != wait && command != recover);
  }
  for (CLI::App* command : {up, init, add}) add_resource_options(*command, *arguments);
  for (CLI::App* command : {init, add})
    command->add_option("--data-directory", arguments->data_root,
                        "Node I writes only to node-I and node-I.run below this path on its host");
  for (CLI::App* command : {status, add}) command->add_flag("--json", arguments->print_json, "Print JSON");
  // With CLI11's envname, the variable would reach the shared value through the command that does not run.
  if (const char* config_file = std::getenv("DFAMIN_CONFIG")) arguments->config_file = config_file;
  for (CLI::App* command : {status, wait})
    command->add_option("--config", arguments->config_file, "client.toml [DFAMIN_CONFIG]");
  for (CLI::App* command : {up, bootstrap, resume, wait, recover}) {
    command->add_option("--timeout", arguments->start_timeout_seconds, "Seconds to wait")
        ->capture_default_str();
  }

  up->add_option("--nodes", arguments->node_count, "Number of nodes")->check(CLI::Range(1, kMaxNodeCount));
  init->add_option("--hosts", arguments->hosts_file, "File with one HOST[:PORT] [ZONE] per node")->required();
  init->add_flag("--no-disk-rollback", arguments->no_disk_rollback,
                 "State that no machine's disk is ever rolled back to a snapshot");
  resume->add_flag("--no-disk-rollback")
      ->description("State that no voter's disk was rolled back to a snapshot")
      ->required();
  wait->add_option("--min-nodes", arguments->node_count, "Number of nodes that must be healthy")
      ->check(CLI::Range(1, kMaxNodeCount))
      ->required();
  add->add_option("HOST", arguments->host, "HOST[:PORT]; omit it to start one more local node");
  add->add_option("ZONE", arguments->zone, "The node's zone");
  remove->add_option("NODE", arguments->node_id, "The node's ID")->required();
  remove->add_flag("--accept-data-loss", arguments->accepts_data_loss,
                   "Do not wait for data that is unreadable without the node");
  remove->add_option("--timeout", arguments->removal_timeout_seconds, "Seconds to wait")
      ->capture_default_str();
  recover->add_flag("--no-disk-rollback", arguments->no_disk_rollback,
                    "State that no disk was rolled back to a snapshot");
  CLI::Option* accept_loss =
      recover->add_flag("--accept-data-loss", arguments->accepts_data_loss,
                        "Continue although silent or emptied nodes may have had later records");
  recover
      ->add_option("--config", arguments->node_config_file,
                   "node.toml of a stopped node, which then rebuilds etcd at its next start")
      ->needs(accept_loss)
      ->excludes("--directory", "--no-disk-rollback", "--timeout");
}

}  // namespace dfamin
