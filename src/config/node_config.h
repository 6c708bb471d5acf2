// node.toml. Loading resolves relative paths against the file's directory, so that a node's
// directory can be copied anywhere. The loader throws InvalidInputError, also for an unknown key.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "net/transport.h"

namespace dfamin {

inline constexpr int kMaxNodeCount = 1000;

/// Nine voters keep their quorum without any minority of up to ten nodes, one zone in three, or an adjacent
/// third of the hosts file.
inline constexpr std::size_t kMaxVoterCount = 9;

/// What a removed and drained node answers to every request.
inline constexpr const char* kRemovedNodeMessage = "this node is removed from the cluster";

/// Where a node listens. Other machines connect to `host`.
struct NodeAddress {
  NodeId id = 0;
  std::string host;
  std::uint16_t api_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t etcd_client_port = 0;
  std::uint16_t etcd_peer_port = 0;

  PeerAddress get_peer_address() const { return {host, peer_port}; }
  /// URLs have the form https://HOST:PORT.
  std::string get_api_url() const;
  std::string get_etcd_client_url() const;
  std::string get_etcd_peer_url() const;

  bool operator==(const NodeAddress&) const = default;
};

/// See is_authorized in credentials.h. A list has several tokens during a rotation, the newest first.
struct AccessTokens {
  std::vector<std::string> client;  ///< Not empty.
  std::vector<std::string> read_only;

  bool operator==(const AccessTokens&) const = default;
};

struct NodeConfig {
  std::filesystem::path file;                           ///< Set by load_node_config.
  std::string cluster_name;                             ///< Random, and equal on all nodes of a cluster.
  std::string program_version = get_program_version();  ///< Not in the file.
  NodeAddress address;
  std::string listen_host = "0.0.0.0";  ///< Numeric, or kAllAddresses. For all four ports.
  std::string zone;                     ///< Empty if the cluster has no zones.

  /// Ranks to run. Loading replaces 0 by the available cores divided by `nodes_per_host`.
  unsigned thread_count = 0;
  /// Loading replaces 0 by the machine's (or cgroup's) whole memory divided by `nodes_per_host`.
  std::uint64_t memory_limit_bytes = 0;
  /// The heap that an idle node keeps resident, so that a job does not wait for its first touches. It is 0 by
  /// default, because that memory is lost to the page cache and to other programs. Set it on virtual machines
  /// that run nothing else. See journal/warm-memory.md.
  std::uint64_t warm_memory_bytes = 0;
  unsigned nodes_per_host = 1;

  /// All durable state. The cluster module owns the subdirectories cluster/ and etcd/.
  std::filesystem::path data_directory = "data";
  /// Holds the process lock and the evidence that `data_directory` was not emptied or replaced by a copy.
  std::filesystem::path runtime_directory = "run";
  std::filesystem::path etcd_binary = "etcd";  ///< A bare name is looked up in PATH.
  /// If not empty, receives a trace of each job's collective operations, which shows where the job waits. Off
  /// by default, because nothing deletes the files. Set it to examine a slow job. See journal/waiting.md.
  std::filesystem::path trace_directory;

  /// For the peer transport, etcd and the HTTPS server.
  TransportCredentials credentials{"credentials/ca.pem", "credentials/node.pem", "credentials/node.key"};
  AccessTokens tokens;

  /// A node that is silent for this long becomes unhealthy.
  std::chrono::seconds failure_timeout{4};
  /// A job that stays in the state `uploading` without activity for this long is deleted.
  std::chrono::seconds upload_expiry{24 * 3600};
  /// The free disk space that fragments leave to etcd and logs.
  std::uint64_t disk_reserve_bytes = std::uint64_t{1} << 30;

  /// The operator's statement that the machine's disk is never rolled back to a snapshot. A majority of the
  /// voters then resumes after a power loss. Off by default, because a rollback could then lose accepted
  /// jobs. See journal/bugs/etcd/two-snapshots-lose-job.md.
  bool no_disk_rollback = false;

  std::vector<std::string> initial_hosts;  ///< By node ID, to name the nodes that never register.
  std::vector<NodeId> initial_voters;      ///< The nodes that create the etcd cluster. All are in `seeds`.
  std::vector<NodeAddress> seeds;          ///< Nodes to ask for the current voters.

  std::vector<NodeAddress> get_initial_voter_addresses() const;
};

NodeConfig load_node_config(const std::filesystem::path& file);
/// Reads only the tokens, which may change while a node runs. Throws InvalidInputError.
AccessTokens load_access_tokens(const std::filesystem::path& file);

/// Writes `file` atomically, with mode 0600.
void save_node_config(const NodeConfig& config, const std::filesystem::path& file);

/// Edits a node.toml of an existing cluster. Also drops `initial_voters`, so that a machine reinstalled from
/// `file` can never create a second cluster.
void replace_seeds(const std::vector<NodeAddress>& seeds, const std::filesystem::path& file);

TransportOptions make_transport_options(const NodeConfig& config);

}  // namespace dfamin
