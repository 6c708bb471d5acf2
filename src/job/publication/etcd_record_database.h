#pragma once

#include "job/publication/stored_job_keys.h"
#include "records/record_database.h"

namespace dfamin {

/// Whether `key` belongs to the ClusterRecord.
bool is_in_cluster_record(const std::string& key);

/// Not thread-safe.
class EtcdRecordDatabase : public RecordDatabase {
 public:
  /// `fence` holds during the coordinator's term.
  EtcdRecordDatabase(EtcdClient& etcd, Compare fence, std::stop_token stop_token)
      : etcd_(etcd), fence_(std::move(fence)), stop_token_(std::move(stop_token)) {}

  DatabaseSnapshot read_records(const DatabaseQuery& query, const RecordSet& known) override;
  DatabaseListing list_jobs() override;
  void write_members(const MemberList& members, Revision expected_revision) override;
  void restore_placement(const PlacementRecord& placement, Revision expected_revision) override;
  void restore_job(const JobRestoration& restoration) override;

  /// From now on, a member list is written only if kVotersKey has `revision`, unless that is unset.
  void expect_voters_revision(std::optional<Revision> revision) { voters_revision_ = revision; }

  /// That of kLatestChangeKey at the latest read_records.
  Revision get_latest_change_revision() const { return latest_change_revision_; }

 private:
  /// Lowers any revision that damage has put above that of the store.
  TransactionResult read_keys(std::vector<Operation> operations);
  /// Returns nothing if a condition does not hold.
  std::optional<Revision> write_keys(std::vector<Compare> conditions, std::vector<Operation> operations);
  void visit_prefix(const std::string& prefix, std::size_t page_size,
                    const std::function<void(KeyValue)>& visit);
  /// `result` has the reads of make_job_reads from `index` on.
  JobReading read_job(const TransactionResult& result, std::size_t index, const RecordSet& known);
  void read_prefix(const KeyMapping& prefix, std::size_t key_count, Revision revision, const StoredJob* known,
                   JobReading& reading);
  void restore_tombstone(const JobRestoration& restoration);

  EtcdClient& etcd_;
  const Compare fence_;
  const std::stop_token stop_token_;
  std::optional<Revision> voters_revision_;
  Revision latest_revision_ = 0;  ///< Of any read.
  Revision latest_change_revision_ = 0;
  std::set<JobId> tombstone_ids_;  ///< As of `tombstone_revision_`.
  Revision tombstone_revision_ = 0;
};

}  // namespace dfamin
