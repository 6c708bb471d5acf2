#pragma once

#include "records/record_database.h"

namespace dfamin {

/// One generation's etcd, as a value: a test may copy it, and change or lose any field.
struct SimulatedEtcd {
  // The writes of clients and nodes. Those of a job require that it exists, except create_job.
  void create_job(const std::string& name, JobId job_id);
  void put_entry(const std::string& name, const std::string& key, const std::string& value);
  void seal_job(const std::string& name);
  void end_job(const std::string& name, std::uint64_t end_id);
  void delete_job(const std::string& name);
  void extend_placement(std::uint64_t digest);

  /// Returns null if no job has that ID.
  const StoredJob* find_job(JobId job_id) const;
  /// Writes the entries of `job` at a new revision, under the name in its header, or its tombstone.
  void write_job(const StoredJob& job);

  Generation generation;
  Revision revision = 1;
  std::uint64_t term = 0;  ///< Of the coordinator.
  MemberList members;
  Revision members_revision = 0;
  std::vector<std::uint64_t> placement_digests;
  Revision placement_revision = 0;
  std::map<std::string, std::string> cluster_entries;
  Revision restoration_revision = 0;
  std::map<std::string, StoredJob> jobs;
  std::map<JobId, Revision> tombstones;
};

/// The access of one coordinator, whose term it starts.
class SimulatedDatabase : public RecordDatabase {
 public:
  explicit SimulatedDatabase(SimulatedEtcd& etcd) : etcd_(etcd), term_(++etcd.term) {}

  DatabaseSnapshot read_records(const DatabaseQuery& query, const RecordSet& known) override;
  DatabaseListing list_jobs() override;
  void write_members(const MemberList& members, Revision expected_revision) override;
  void restore_placement(const PlacementRecord& placement, Revision expected_revision) override;
  void restore_job(const JobRestoration& restoration) override;

 private:
  void require_term() const;

  SimulatedEtcd& etcd_;
  const std::uint64_t term_;
};

}  // namespace dfamin
