// Before release 0.5.0, only etcd had the jobs, and a recovery or a rollback could make its databases
// diverge. So the database that a voter discards can have accepted jobs that nothing else has. No clock and
// no sockets. See docs/design/records.md.
#pragma once

#include "etcd/supervisor/database_file.h"
#include "records/stored_records.h"

namespace dfamin {

/// What the cluster knows of the history that it shares with a discarded database.
struct SharedHistory {
  /// No earlier release has written a later revision of the cluster's etcd. 0 if unknown.
  Revision upgrade_revision = 0;
  /// The first revision of the database after a recovery that only one of both has joined.
  std::optional<Revision> recovery_revision;
};

/// The accepted jobs that the cluster lacks, or has at an earlier stage. They have only their heads.
struct ExclusiveJobs {
  std::vector<StoredJob> jobs;
  /// Further ones that may have been deleted. All of them if the database is damaged: a lagging one then
  /// looks diverged, and a job may lack keys.
  std::vector<StoredJob> doubtful_jobs;
  /// The names of further ones, each with that of another accepted job which has its ID in the cluster.
  std::map<std::string, std::string> blocked_jobs;
};

/// Compares the job records of a discarded database with `cluster_jobs`, of which only the heads are used. A
/// job that an earlier release has deleted has no tombstone, so an absent one counts only if the database has
/// diverged, and does not merely lag.
ExclusiveJobs find_exclusive_jobs(const DatabaseContent& heads, std::span<const StoredJob> cluster_jobs,
                                  const SharedHistory& history = {});

/// Adds the other keys that `database` has of `job`.
void add_job_entries(const DatabaseContent& database, StoredJob& job);

/// Each of `jobs` replaces its own earlier record, and any other with its ID. It becomes NAME.recovered-ID if
/// another job has its name.
void add_exclusive_jobs(std::vector<StoredJob> jobs, std::vector<StoredJob>& cluster_jobs);

}  // namespace dfamin
