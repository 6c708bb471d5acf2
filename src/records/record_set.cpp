#include "records/record_set.h"

#include <xxhash.h>

#include "base/hash.h"

namespace dfamin {
namespace {

/// Hashes a sequence of integers, enumerators and strings.
class Hasher {
 public:
  template <typename... Values>
  Hasher& add_values(const Values&... values) {
    (add_value(values), ...);
    return *this;
  }
  std::uint64_t get_hash() const { return hash_; }

 private:
  template <typename Value>
  void add_value(const Value& value) {
    if constexpr (std::is_same_v<Value, std::string>) {
      hash_ = XXH3_64bits_withSeed(value.data(), value.size(), hash_);
    } else if constexpr (std::is_same_v<Value, Generation>) {
      add_values(value.counter, value.nonce);
    } else if constexpr (std::ranges::range<Value>) {
      add_value(value.size());
      for (const auto& element : value) add_value(element);
    } else {
      hash_ = mix_bits(hash_ ^ static_cast<std::uint64_t>(value));
    }
  }

  std::uint64_t hash_ = 0;
};

std::uint64_t hash_header(const JobHeader& header) {
  return Hasher()
      .add_values(header.id, header.generation, header.stage, header.name, header.revision, header.end_id,
                  header.end_revision, header.has_result, header.keeps_fragments)
      .get_hash();
}

std::uint64_t hash_entry(JobId job_id, const std::string& key, const StoredValue& value) {
  return Hasher().add_values(job_id, key, value.revision, value.value).get_hash();
}

}  // namespace

const StoredJob* RecordSet::find_job(JobId job_id) const {
  const auto job = jobs_.find(job_id);
  return job == jobs_.end() ? nullptr : &job->second;
}

std::vector<JobId> RecordSet::list_job_ids(const std::string& name) const {
  std::vector<JobId> job_ids;
  for (auto entry = names_.lower_bound({name, 0}); entry != names_.end() && entry->first == name; ++entry)
    job_ids.push_back(entry->second);
  return job_ids;
}

std::uint64_t RecordSet::get_digest() const {
  return Hasher().add_values(members_digest_, placement_digest_, cluster_digest_, job_digest_sum_).get_hash();
}

bool RecordSet::has_later_revision(const MemberList& members, Revision revision) const {
  return latest_revision_ > revision && members.generation == members_.generation &&
         compare_member_lists(members_, members) != ListRelation::kNewerByChange;
}

ListRelation RecordSet::merge_members(const MemberList& members, RecordChanges& changes) {
  const ListRelation relation = compare_member_lists(members_, members);
  if (relation == ListRelation::kNewerByChange) commit_change(Demotion{}, changes);
  if (relation == ListRelation::kNewerByChange || relation == ListRelation::kNewer)
    commit_change(members, changes);
  return relation;
}

void RecordSet::merge_placement(const PlacementRecord& placement, RecordChanges& changes) {
  PlacementRecord merged = merge_placements(placement_, placement);
  if (merged == placement_) return;
  // Within a generation, only versions that were never published, and so never used, are replaced.
  if (merged.generation != placement_.generation && !merged.has_version(placement_.get_latest_digest())) {
    for (const auto& [job_id, job] : jobs_) {
      JobChange change{{job.header}};
      if (const auto entry = job.entries.find(kFormerPlacementKey); entry != job.entries.end())
        change.job.entries.insert(*entry);
      if (job.header.generation != merged.generation && rebase_job(change.job, placement_, merged))
        commit_change(std::move(change), changes);
    }
  }
  commit_change(std::move(merged), changes);
}

void RecordSet::merge_cluster_record(const ClusterRecord& record, RecordChanges& changes) {
  if (record.revision == 0) return;
  std::optional<ClusterChange> change =
      cluster_record_.revision == 0 ? ClusterChange{record} : compute_cluster_change(cluster_record_, record);
  if (change) commit_change(std::move(*change), changes);
}

bool RecordSet::merge_job(const StoredJob& job, RecordChanges& changes) {
  std::optional<JobChange> change = compute_job_change(find_job(job.header.id), job);
  if (!change) return false;
  commit_change(std::move(*change), changes);
  return true;
}

void RecordSet::commit_change(RecordChange change, RecordChanges& changes) {
  apply_change(changes.emplace_back(std::move(change)));
}

void RecordSet::apply_change(const RecordChange& change) {
  std::visit([this](const auto& alternative) { apply_alternative(alternative); }, change);
}

void RecordSet::apply_alternative(const Demotion& /*demotion*/) {
  for (const auto& [job_id, job] : jobs_) {
    JobChange change{{job.header}};
    change.job.header.generation = kDemotedGeneration;
    apply_alternative(change);
  }
  apply_alternative(PlacementRecord{kDemotedGeneration, placement_.versions, placement_.encoded_log});
  apply_alternative(ClusterChange{{kDemotedGeneration, cluster_record_.revision}});
  latest_revision_ = 0;
}

void RecordSet::apply_alternative(const MemberList& members) {
  if (members.generation != members_.generation) latest_revision_ = 0;
  members_ = members;
  members_digest_ = members == MemberList{}
                        ? 0
                        : Hasher()
                              .add_values(members.generation, members.members, members.previous_members,
                                          members.changes.next_id, members.changes.count, members.changes.ids,
                                          members.changes.settled_generation, members.changes.node_id_count,
                                          members.changes.migration_revision)
                              .get_hash();
}

void RecordSet::apply_alternative(const PlacementRecord& placement) {
  if (placement.versions.empty()) return;
  placement_ = placement;
  Hasher hasher;
  for (const PlacementVersion& version : placement.versions) {
    hasher.add_values(version.digest, version.revision);
    observe_revision(placement.generation, version.revision);
  }
  placement_digest_ = hasher.add_values(placement.generation).get_hash();
}

void RecordSet::apply_alternative(const ClusterChange& change) {
  if (change.record.revision == 0) return;
  cluster_record_.generation = change.record.generation;
  cluster_record_.revision = change.record.revision;
  for (const std::string& key : change.deleted_keys) cluster_record_.entries.erase(key);
  for (const auto& [key, value] : change.record.entries) cluster_record_.entries[key] = value;
  Hasher hasher;
  for (const auto& [key, value] : cluster_record_.entries) hasher.add_values(key, value);
  cluster_digest_ = hasher.add_values(cluster_record_.generation, cluster_record_.revision).get_hash();
  observe_revision(cluster_record_.generation, cluster_record_.revision);
}

void RecordSet::apply_alternative(const JobChange& change) {
  const JobHeader& header = change.job.header;
  const auto [entry, is_new] = jobs_.try_emplace(header.id);
  StoredJob& job = entry->second;
  std::uint64_t& digest = job_digests_[header.id];
  job_digest_sum_ -= digest;
  if (is_new || change.erases_other_entries) {
    job.entries.clear();
    digest = 0;
  } else {
    digest -= hash_header(job.header);
  }
  names_.erase({job.header.name, header.id});
  if (header.stage != RecordStage::kDeleted) names_.emplace(header.name, header.id);
  job.header = header;
  digest += hash_header(header);
  observe_revision(header.generation, header.revision);
  for (const auto& [key, value] : change.job.entries) {
    const auto [stored, is_new_key] = job.entries.try_emplace(key);
    if (!is_new_key) digest -= hash_entry(header.id, key, stored->second);
    stored->second = value;
    digest += hash_entry(header.id, key, value);
    observe_revision(header.generation, value.revision);
  }
  job_digest_sum_ += digest;
}

void RecordSet::observe_revision(const Generation& generation, Revision revision) {
  if (generation == members_.generation) latest_revision_ = std::max(latest_revision_, revision);
}

}  // namespace dfamin
