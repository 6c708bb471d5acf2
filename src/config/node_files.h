// The files that the cluster module keeps in a node's data and runtime directories.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/file.h"
#include "config/formation_record.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeAddress, id, host, api_port, peer_port, etcd_client_port,
                                   etcd_peer_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VoterList, revision, addresses, current_count, history)

/// Markers have the name of their cluster, so that those of an earlier cluster on the machine mean nothing.
struct NodeFiles {
  explicit NodeFiles(const NodeConfig& config)
      : state(config.data_directory / "cluster/state.json"),
        etcd_directory(config.data_directory / "etcd"),
        members(etcd_directory / "members.json"),
        member_generation(etcd_directory / "generation.json"),
        import_directory(config.data_directory / "etcd-import"),
        discarded_database(config.data_directory / "etcd-discarded.db"),
        store_marker(config.data_directory / "cluster/records-seal"),
        store_marker_identity(config.runtime_directory / "records-seal.json"),
        marker(etcd_directory / "seal"),
        marker_identity(config.runtime_directory / "seal.json"),
        lock(config.runtime_directory / "lock"),
        runtime_formation_record(config.runtime_directory / ("formed-" + config.cluster_name + ".json")),
        config_formation_record(config.file.parent_path() / runtime_formation_record.filename()),
        removal_marker(config.runtime_directory /
                       ("removed-" + config.cluster_name + "-" + std::to_string(config.address.id))),
        unnamed_joined_marker(config.runtime_directory / "joined"),
        oom_kill_marker(config.runtime_directory / "computing"),
        rebuild_marker(config.runtime_directory / ("rebuild-" + config.cluster_name)),
        data_rebuild_marker(config.data_directory / "cluster/rebuild"),
        superseded_marker(etcd_directory / "superseded") {}

  std::filesystem::path state;  ///< See VoterDiscovery.
  std::filesystem::path etcd_directory;
  std::filesystem::path members;                   ///< The etcd members as this node's member last knew them.
  std::filesystem::path member_generation;         ///< The Generation of the member, if that was rebuilt.
  std::filesystem::path import_directory;          ///< Becomes `etcd_directory` when a rebuild has filled it.
  std::filesystem::path discarded_database;        ///< See DiscardedDatabase.
  std::filesystem::path store_marker;              ///< See marked_record_log.h.
  std::filesystem::path store_marker_identity;     ///< See marked_record_log.h.
  std::filesystem::path marker;                    ///< See identity_marker.h.
  std::filesystem::path marker_identity;           ///< See identity_marker.h.
  std::filesystem::path lock;                      ///< Held by the node's process.
  std::filesystem::path runtime_formation_record;  ///< See formation_record.h.
  std::filesystem::path config_formation_record;   ///< See formation_record.h.
  std::filesystem::path removal_marker;            ///< The node is removed and drained.
  std::filesystem::path unnamed_joined_marker;     ///< Up to 0.3.0: the node has joined some cluster.
  std::filesystem::path oom_kill_marker;           ///< See OomKillMarker.
  std::filesystem::path rebuild_marker;  ///< The operator has requested a rebuild at this node's next start.
  /// Must exist too, so that the request applies neither to a restored directory nor, from a backup, again.
  std::filesystem::path data_rebuild_marker;
  /// The member belongs to a fork, so it counts as empty, and is erased.
  std::filesystem::path superseded_marker;
};

/// Creates `directory` and its parents. A newly created `directory` is durable and has mode 0700.
void create_private_directory(const std::filesystem::path& directory);

/// Creates the node's directories, and returns the held lock.
File lock_node_directories(const NodeConfig& config);

/// Writes a JSON object atomically, with a format version and a checksum.
void write_state_file(const std::filesystem::path& file, nlohmann::json object);
/// Returns nothing if `file` is missing or damaged. Throws UnsupportedVersionError.
std::optional<nlohmann::json> read_state_file(const std::filesystem::path& file);

/// Likewise, and a missing field is damage too: the files of releases up to 0.3.0 have no checksum.
template <typename Record>
std::optional<Record> read_state_record(const std::filesystem::path& file) try {
  const std::optional<nlohmann::json> stored = read_state_file(file);
  return stored ? std::optional(stored->get<Record>()) : std::nullopt;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace dfamin
