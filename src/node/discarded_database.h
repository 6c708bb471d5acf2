#pragma once

#include "cluster/membership/membership.h"
#include "config/node_files.h"
#include "node/job_rescue.h"
#include "records/record_store.h"

namespace dfamin {

/// The etcd database that this node's member last discarded: see job_rescue.h. The file stays until the
/// cluster has all its accepted jobs. Calls must not overlap.
class DiscardedDatabase {
 public:
  explicit DiscardedDatabase(const NodeConfig& config)
      : node_id_(config.address.id), path_(NodeFiles(config).discarded_database) {}

  /// Requires that `store` has a current publication. Returns whether a rebuild would rescue jobs, and
  /// deletes the file if it has no exclusive ones.
  bool needs_rebuild(RecordStore& store);

  /// Tells the other nodes the jobs that needs_rebuild could not rescue. Throws UnavailableError.
  void announce_problem(Membership& membership) const;

  void rescue_jobs(RebuiltRecords& records) const;

 private:
  /// Returns the exclusive jobs that `placement` locates, and adds the names of all others to `lost_names`.
  std::vector<StoredJob> select_jobs(std::span<const StoredJob> cluster_jobs,
                                     const PlacementRecord& placement, Revision migration_revision,
                                     std::vector<std::string>& lost_names) const;

  const NodeId node_id_;
  const std::filesystem::path path_;
  std::string problem_;
  Clock::time_point next_check_time_;
};

/// Returns what the nodes have announced.
std::vector<std::string> list_unrescued_job_problems(const MirrorSnapshot& mirror);

}  // namespace dfamin
