// The command line of an etcd member.
#pragma once

#include "config/node_config.h"
#include "etcd/client/etcd_admin.h"

namespace dfamin {

/// Releases up to 0.5.0 may have filled kMaxTransactionBytes with the placement log, which an upgrade
/// extends.
inline constexpr std::size_t kMaxRequestBytes = std::size_t{2} << 20;

/// Of the random value that determines the IDs of a new etcd.
inline constexpr std::size_t kClusterTokenBytes = 16;

struct EtcdProgram {
  std::filesystem::path path;
  unsigned minor_version = 0;  ///< The major version is 3.
};

/// Throws InvalidInputError if `etcd_binary` is missing, or is not an etcd of a usable version.
EtcdProgram find_etcd_program(const std::filesystem::path& etcd_binary);

/// Returns the path and the arguments that every start of the node's member needs. With `is_import`, the
/// member uses NodeFiles::import_directory and get_import_address. The command must run in
/// `config.data_directory`.
std::vector<std::string> make_etcd_command(const EtcdProgram& program, const NodeConfig& config,
                                           bool is_import = false);

/// Where a new etcd listens until a rebuild has filled it. The two etcd ports are swapped, so that no other
/// node can use it.
NodeAddress get_import_address(NodeAddress address);

/// Returns the argument that lists `members`, for a start with an empty directory.
std::string format_initial_cluster(const std::vector<EtcdMember>& members);

}  // namespace dfamin
