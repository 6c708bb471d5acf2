#include "node/job_rescue.h"

#include "job/publication/stored_job_keys.h"
#include "records/record_database.h"

namespace dfamin {
namespace {

/// What tells jobs apart. An earlier release took the ID from the revision, which differs between diverged
/// databases. The time of the creation is in the value, and so does not.
struct JobIdentity {
  explicit JobIdentity(const StoredJob& job)
      : id(job.header.id), keeps_fragments(job.header.keeps_fragments) {
    if (job.header.stage == RecordStage::kDeleted) return;
    const auto record = decode_record(job.entries.at(kHeadKey).value).get<JobRecord>();
    created_at = record.created_at;
    is_accepted = record.submitted_at > 0;
  }

  JobId id;
  bool keeps_fragments;
  std::optional<double> created_at;  ///< Unset for a tombstone.
  bool is_accepted = false;
};

/// Returns the lowest ID of a job of the cluster that `jobs` would include if their database only lagged.
JobId find_divergence(const std::vector<StoredJob>& jobs, Revision revision,
                      std::span<const JobIdentity> cluster_jobs) {
  std::map<JobId, std::optional<double>> creation_times;
  std::set<std::optional<double>> all_creation_times;
  for (const StoredJob& job : jobs)
    all_creation_times.insert(creation_times[job.header.id] = JobIdentity(job).created_at);
  JobId lowest_id = std::numeric_limits<JobId>::max();
  for (const JobIdentity& job : cluster_jobs) {
    // Any database may have applied a deletion. Diverged ones never both accept a job, so another ID of an
    // accepted job is a damaged create_revision, which no checksum covers.
    if (!job.created_at || (job.is_accepted && all_creation_times.contains(job.created_at))) continue;
    const auto known = creation_times.find(job.id);
    if (std::cmp_less_equal(job.id, revision) &&
        (known == creation_times.end() || job.created_at != known->second))
      lowest_id = std::min(lowest_id, job.id);
  }
  return lowest_id;
}

void add_entries(const DatabaseContent& database, StoredJob& job) {
  const JobKeys keys(job.header.name);
  for (const KeyMapping& key : list_stored_keys(keys)) {
    if (const auto entry = database.entries.find(key.etcd_key); entry != database.entries.end())
      job.entries.try_emplace(key.entry_key, StoredValue{entry->second.mod_revision, entry->second.value});
  }
  for (const KeyMapping& prefix : list_stored_prefixes(keys)) {
    for (auto entry = database.entries.lower_bound(prefix.etcd_key);
         entry != database.entries.end() && entry->first.starts_with(prefix.etcd_key); ++entry)
      job.entries[prefix.get_entry_key(entry->first)] = {entry->second.mod_revision, entry->second.value};
  }
}

}  // namespace

ExclusiveJobs find_exclusive_jobs(const DatabaseContent& heads, std::span<const StoredJob> cluster_jobs,
                                  Revision migration_revision) {
  std::vector<StoredJob> jobs;
  jobs.reserve(heads.entries.size());
  for (const auto& [key, head] : heads.entries) jobs.push_back(decode_stored_head(head));
  const std::vector<JobIdentity> identities(cluster_jobs.begin(), cluster_jobs.end());
  JobId divergence = find_divergence(jobs, heads.revision, identities);
  if (migration_revision > 0) divergence = std::min(divergence, static_cast<JobId>(migration_revision) + 1);
  ExclusiveJobs exclusive;
  for (const StoredJob& job : jobs) {
    const JobIdentity own(job);
    // The members store what this release has written before a client learns of it.
    if (!own.is_accepted || is_portable_head(heads.entries.at(JobKeys(job.header.name).record))) continue;
    const auto same_job = std::ranges::find(identities, own.created_at, &JobIdentity::created_at);
    const auto same_id = std::ranges::find(identities, own.id, &JobIdentity::id);
    const auto is_same_and_accepted = [&](const JobIdentity& other) {
      return other.created_at == own.created_at && other.is_accepted;
    };
    // The tombstone is that of another upload if the cluster has this job under another ID.
    const bool has_tombstone =
        same_id != identities.end() && !same_id->created_at && !same_id->keeps_fragments;
    if (std::ranges::any_of(identities, is_same_and_accepted) ||
        (has_tombstone && same_job == identities.end()) ||
        (same_job == identities.end() && std::cmp_greater(divergence, job.header.revision)))
      continue;
    if (heads.is_damaged || has_tombstone || (same_id != identities.end() && same_id->is_accepted)) {
      exclusive.unrescued_names.push_back(job.header.name);
    } else {
      exclusive.jobs.push_back(job);
    }
  }
  return exclusive;
}

void add_exclusive_jobs(std::vector<StoredJob> jobs, const DatabaseContent& database,
                        std::vector<StoredJob>& cluster_jobs) {
  std::set<JobId> ids;
  std::set<std::optional<double>> creation_times;
  for (const StoredJob& job : jobs) {
    ids.insert(job.header.id);
    creation_times.insert(JobIdentity(job).created_at);
  }
  std::erase_if(cluster_jobs, [&](const StoredJob& job) { return ids.contains(job.header.id); });
  std::set<std::string> used_names;
  for (StoredJob& job : cluster_jobs) {
    // Without a tombstone, the members would restore the upload.
    if (creation_times.contains(JobIdentity(job).created_at))
      job = {{.id = job.header.id, .stage = RecordStage::kDeleted}};
    used_names.insert(job.header.name);
  }
  for (StoredJob& job : jobs) {
    add_entries(database, job);
    JobHeader& header = job.header;
    if (used_names.contains(header.name)) header.name = make_recovered_name(header.name, header.id);
    cluster_jobs.push_back(std::move(job));
  }
}

}  // namespace dfamin
