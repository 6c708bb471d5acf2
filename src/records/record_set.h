#pragma once

#include "records/record_order.h"

namespace dfamin {

/// The highest records that one process has seen, with a digest whose upkeep is proportional to the changes.
/// Not thread-safe.
class RecordSet {
 public:
  const MemberList& get_members() const { return members_; }
  const PlacementRecord& get_placement() const { return placement_; }
  const ClusterRecord& get_cluster_record() const { return cluster_record_; }
  /// Includes the tombstones.
  const std::map<JobId, StoredJob>& get_jobs() const { return jobs_; }
  /// Returns null for an unknown ID.
  const StoredJob* find_job(JobId job_id) const;
  /// Returns several if etcd has forgotten a job and reused its name. Omits deleted jobs.
  std::vector<JobId> list_job_ids(const std::string& name) const;

  /// Is equal for equal sets, apart from JobHeader::placement_digest.
  std::uint64_t get_digest() const;
  const std::map<JobId, std::uint64_t>& get_job_digests() const { return job_digests_; }
  std::uint64_t get_placement_digest() const { return placement_digest_; }
  std::uint64_t get_cluster_digest() const { return cluster_digest_; }
  /// The highest of all records in the generation of the members. An etcd with a lower one has lost writes.
  Revision get_latest_revision() const { return latest_revision_; }

  /// Whether an etcd with `members` and `revision` has lost revisions that this set has seen.
  bool has_later_revision(const MemberList& members, Revision revision) const;

  // These keep the higher record, and append what they have changed to `changes`.
  /// Takes `members` if they are newer. After kNewerByChange, all other records are demoted.
  ListRelation merge_members(const MemberList& members, RecordChanges& changes);
  void merge_placement(const PlacementRecord& placement, RecordChanges& changes);
  void merge_cluster_record(const ClusterRecord& record, RecordChanges& changes);
  /// Returns whether the set has changed.
  bool merge_job(const StoredJob& job, RecordChanges& changes);

  void apply_change(const RecordChange& change);

 private:
  void commit_change(RecordChange change, RecordChanges& changes);
  void apply_alternative(const Demotion& demotion);
  void apply_alternative(const MemberList& members);
  void apply_alternative(const PlacementRecord& placement);
  void apply_alternative(const ClusterChange& change);
  void apply_alternative(const JobChange& change);
  void observe_revision(const Generation& generation, Revision revision);

  MemberList members_;
  PlacementRecord placement_;
  ClusterRecord cluster_record_;
  std::map<JobId, StoredJob> jobs_;
  std::set<std::pair<std::string, JobId>> names_;
  std::map<JobId, std::uint64_t> job_digests_;
  std::uint64_t job_digest_sum_ = 0;
  std::uint64_t members_digest_ = 0;
  std::uint64_t placement_digest_ = 0;
  std::uint64_t cluster_digest_ = 0;
  Revision latest_revision_ = 0;
};

}  // namespace dfamin
