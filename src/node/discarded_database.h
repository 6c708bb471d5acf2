#pragma once

#include "config/node_files.h"
#include "node/job_rescue.h"
#include "records/record_store.h"

namespace dfamin {

/// The etcd database that this node's member last discarded: see job_rescue.h. The file stays until the
/// cluster has all its accepted jobs. Calls must not overlap.
class DiscardedDatabase {
 public:
  explicit DiscardedDatabase(const NodeConfig& config) : path_(NodeFiles(config).discarded_database) {}

  /// Requires that `store` has a current publication. Returns whether a rebuild would rescue jobs, and
  /// deletes the file if it has no exclusive ones.
  bool needs_rebuild(RecordStore& store);

  void rescue_jobs(RebuiltRecords& records) const;

 private:
  /// Returns the exclusive jobs that `placement` locates, and adds the names of all others to `lost_names`.
  std::vector<StoredJob> select_jobs(std::span<const StoredJob> cluster_jobs,
                                     const PlacementRecord& placement,
                                     std::vector<std::string>& lost_names) const;

  const std::filesystem::path path_;
  Clock::time_point next_check_time_;
};

}  // namespace dfamin
