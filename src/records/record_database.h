// etcd as the Publisher sees it.
#pragma once

#include <optional>

#include "records/record_set.h"

namespace dfamin {

struct DatabaseQuery {
  std::set<std::string> job_names;
  std::set<JobId> tombstone_ids;
  bool includes_cluster_record = false;
};

struct JobReading {
  StoredJob job;
  /// etcd also has the known entries with these key prefixes, which `job` omits.
  std::vector<std::string> omitted_prefixes;
};

/// The records of one revision. A member list, a job or a tombstone that etcd lacks is empty or absent.
struct DatabaseSnapshot {
  Generation generation;  ///< Also that of all records below.
  Revision revision = 0;
  MemberList members;
  Revision members_revision = 0;
  PlacementRecord placement;
  Revision placement_revision = 0;
  std::optional<ClusterRecord> cluster_record;
  Revision restoration_revision = 0;  ///< Of the latest restoration of a job, or the start of the generation.
  std::vector<JobReading> jobs;
};

struct DatabaseListing {
  std::map<std::string, Revision> head_revisions;  ///< By job name.
  std::set<JobId> tombstone_ids;
};

struct JobRestoration {
  StoredJob job;  ///< With the name to use, and only the entries to write.
  /// The revisions that etcd had for the head and for those entries. 0 for an absent key.
  std::map<std::string, Revision> expected_revisions;
};

/// Reads are linearizable and confirmed by two etcd members. Every call is fenced by the term of the
/// coordinator, and throws UnavailableError if it fails. A write whose expected revisions do not hold is
/// skipped.
class RecordDatabase {
 public:
  virtual ~RecordDatabase() = default;

  /// `known` only lets the result omit entries.
  virtual DatabaseSnapshot read_records(const DatabaseQuery& query, const RecordSet& known) = 0;
  virtual DatabaseListing list_jobs() = 0;

  virtual void write_members(const MemberList& members, Revision expected_revision) = 0;
  virtual void restore_placement(const PlacementRecord& placement, Revision expected_revision) = 0;
  /// May write only some of the entries, but then the head among them. For a deleted job, writes its
  /// tombstone, and erases the job with the name of the header, if that is not empty.
  virtual void restore_job(const JobRestoration& restoration) = 0;
};

/// Returns the name under which a job is adopted if another job has its `name`.
std::string make_recovered_name(const std::string& name, JobId job_id);

}  // namespace dfamin
