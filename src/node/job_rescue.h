// Up to release 0.3.0, the answer of one etcd member accepted a job, and `cluster recover` could make the
// members diverge. So the database that a voter discards can have accepted jobs that nothing else has. No
// clock and no sockets. See journal/bugs/etcd/upgrade-discards-diverged-survivor.md.
#pragma once

#include "etcd/supervisor/database_file.h"
#include "records/rebuild.h"

namespace dfamin {

struct ExclusiveJobs {
  /// With only their heads. The cluster's records lack them, or have them only as unfinished uploads.
  std::vector<StoredJob> jobs;
  /// The names of further such jobs, whose ID the cluster uses for another accepted job or a deleted one. All
  /// of them if the database is damaged: a lagging one then looks diverged, and a job may lack keys.
  std::vector<std::string> unrescued_names;
};

/// Compares the job records of a discarded database with `cluster_jobs`, of which only the heads are used. A
/// job that an earlier release has deleted has no tombstone, so an absent one counts only if the database has
/// diverged, and does not merely lag. It has if the job is later than the MemberChanges::migration_revision.
ExclusiveJobs find_exclusive_jobs(const DatabaseContent& heads, std::span<const StoredJob> cluster_jobs,
                                  Revision migration_revision = 0);

/// Adds `jobs`, a result of find_exclusive_jobs, with all their keys in `database`. Each replaces its own
/// unfinished upload, and any other with its ID. It becomes NAME.recovered-ID if another job has its name.
void add_exclusive_jobs(std::vector<StoredJob> jobs, const DatabaseContent& database,
                        std::vector<StoredJob>& cluster_jobs);

}  // namespace dfamin
