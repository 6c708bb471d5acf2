// Reads etcd's database file, member/snap/db, without etcd, which serves no request before it has a quorum.
#pragma once

#include <filesystem>
#include <map>

#include "etcd/client/etcd_client.h"

namespace dfamin {

/// Has etcd's own revision numbers: see RevisionOffset.
struct DatabaseContent {
  Revision revision = 0;                    ///< Of the latest write of any key.
  std::map<std::string, KeyValue> entries;  ///< By key, without their leases.
  /// Some value has a wrong checksum or revision, whatever its key and revision. So `entries` may lack any
  /// key.
  bool is_damaged = false;
};

/// Returns the latest values of the keys with `key_prefix`. No process may have the file open for writing.
/// Omits a value with a wrong checksum, and throws CorruptDataError if the structure is damaged.
DatabaseContent read_database_file(const std::filesystem::path& path, std::string_view key_prefix);

}  // namespace dfamin
