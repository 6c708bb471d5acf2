find_package(tomlplusplus REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

dfamin_add_library(cluster
  SOURCES
    cluster_admin.cpp
    cluster_directory.cpp
    config.cpp
    credentials.cpp
    disk_seal.cpp
    election.cpp
    etcd_admin.cpp
    etcd_client.cpp
    etcd_connection.cpp
    etcd_gateway.cpp
    etcd_supervisor.cpp
    hosts_file.cpp
    local_cluster.cpp
    local_member.cpp
    machine.cpp
    membership.cpp
    metadata_mirror.cpp
    mirror_relay.cpp
    mirror_snapshot.cpp
    node_files.cpp
    prefix_mirror.cpp
    process.cpp
    raft_log.cpp
    records.cpp
    registration.cpp
    start_gate.cpp
    voter_availability.cpp
    voter_discovery.cpp
    voter_manager.cpp
    voter_selection.cpp
  LIBRARIES
    dfamin_base dfamin_comm absl::cleanup absl::random_random absl::strings nlohmann_json::nlohmann_json
    spdlog::spdlog OpenSSL::Crypto dfamin_curl tomlplusplus::tomlplusplus PkgConfig::isal PkgConfig::xxhash
)
