#pragma once

#include "cluster/membership/membership.h"
#include "node/job_rescue.h"
#include "records/rebuild.h"
#include "records/record_store.h"

namespace dfamin {

/// The etcd database that this node's member has discarded: see job_rescue.h. The file stays until the
/// cluster has all its accepted jobs. A drained node gets no publications, and so offers no records for
/// adoption: the jobs in its store are rescued too. Calls must not overlap.
class DiscardedDatabase {
 public:
  DiscardedDatabase(const NodeConfig& config, Membership& membership, RecordStore& store);

  /// Requires a current publication, unless the node is drained. Returns whether a rebuild would rescue jobs.
  /// Deletes the file if it has no exclusive ones, and otherwise tells the other nodes their names. Throws
  /// UnavailableError.
  bool needs_rebuild();

  void rescue_jobs(RebuiltRecords& records) const;

 private:
  ExclusiveJobs select_jobs(const DatabaseContent& heads, std::span<const StoredJob> cluster_jobs,
                            const std::map<std::string, std::string>& cluster_entries,
                            const MemberChanges& changes) const;
  /// Returns whether a rebuild would rescue jobs of the file, and sets `problem_` or deletes the file.
  bool check_file();
  void announce_problem();

  const NodeId node_id_;
  const std::filesystem::path path_;
  const std::filesystem::path restoration_marker_;  ///< The operator wants the doubtful jobs too.
  Membership& membership_;
  RecordStore& store_;
  std::string problem_;
  std::optional<std::set<JobId>> unadopted_ids_;  ///< Of the store of a drained node, once they are known.
  Clock::time_point next_check_time_;
};

/// Returns what the nodes have announced.
std::vector<std::string> list_unrescued_job_problems(const MirrorSnapshot& mirror);

}  // namespace dfamin
