#include "node/job_rescue.h"

#include "job/publication/stored_job_keys.h"
#include "records/record_database.h"

namespace dfamin {
namespace {

/// Of two records of one job, the higher one stays. A failure may not recur, and so replaces nothing.
enum class JobRank : std::uint8_t { kUnaccepted, kAccepted, kCancelled, kComplete };

/// What tells jobs apart. An earlier release took the ID from the revision, which differs between diverged
/// databases. The time of the creation is in the value, and so does not.
struct JobIdentity {
  explicit JobIdentity(const StoredJob& job) : header(job.header) {
    if (header.stage == RecordStage::kDeleted) return;
    const auto record = decode_record(job.entries.at(kHeadKey).value).get<JobRecord>();
    created_at = record.created_at;
    has_chosen_id = record.requires_job_id;
    if (record.submitted_at == 0) return;
    rank = record.state == JobState::kCancelled ? JobRank::kCancelled : JobRank::kAccepted;
    if (header.has_result) rank = JobRank::kComplete;
  }

  JobId get_id() const { return header.id; }
  bool is_accepted() const { return rank != JobRank::kUnaccepted; }
  bool has_freed_result() const {
    return header.stage >= RecordStage::kEnded && !header.has_result && !header.keeps_fragments;
  }

  JobHeader header;
  std::optional<double> created_at;  ///< Unset for a tombstone.
  JobRank rank = JobRank::kUnaccepted;
  bool has_chosen_id = false;  ///< A client has chosen the ID, so it is no revision, however small.
};

/// Returns the lowest ID of a job of the cluster that `jobs` would include if their database only lagged.
JobId find_divergence(std::span<const JobIdentity> jobs, Revision revision,
                      std::span<const JobIdentity> cluster_jobs) {
  std::map<std::optional<double>, const JobIdentity*> jobs_by_time;
  std::set<JobId> accepted_ids;
  for (const JobIdentity& job : jobs) {
    jobs_by_time[job.created_at] = &job;
    if (job.is_accepted()) accepted_ids.insert(job.get_id());
  }
  const auto is_included = [&](const JobIdentity& job) {
    const auto entry = jobs_by_time.find(job.created_at);
    if (entry == jobs_by_time.end()) return false;
    const JobHeader& own = entry->second->header;
    // No checksum covers the ID of a rewritten record. It has diverged only if the cluster lacks the rewrite.
    const bool may_be_damaged = std::cmp_not_equal(own.id, own.revision) && own.stage <= job.header.stage;
    return own.id == job.get_id() || job.is_accepted() || may_be_damaged;
  };
  JobId lowest_id = std::numeric_limits<JobId>::max();
  for (const JobIdentity& job : cluster_jobs) {
    if (job.has_chosen_id) continue;
    // Any database may have applied a deletion. One that keeps the fragments is not that of an accepted job.
    const bool is_other_job = job.created_at
                                  ? std::cmp_less_equal(job.get_id(), revision) && !is_included(job)
                                  : job.header.keeps_fragments && accepted_ids.contains(job.get_id());
    if (is_other_job) lowest_id = std::min(lowest_id, job.get_id());
  }
  return lowest_id;
}

}  // namespace

ExclusiveJobs find_exclusive_jobs(const DatabaseContent& heads, std::span<const StoredJob> cluster_jobs,
                                  const SharedHistory& history) {
  std::vector<StoredJob> jobs;
  jobs.reserve(heads.entries.size());
  for (const auto& [key, head] : heads.entries) jobs.push_back(decode_stored_head(head));
  const std::vector<JobIdentity> own_jobs(jobs.begin(), jobs.end());
  const std::vector<JobIdentity> identities(cluster_jobs.begin(), cluster_jobs.end());
  JobId divergence = find_divergence(own_jobs, heads.revision, identities);
  if (history.upgrade_revision > 0) divergence = std::min<JobId>(divergence, history.upgrade_revision + 1);
  if (history.recovery_revision) divergence = std::min<JobId>(divergence, *history.recovery_revision);
  // Either it has applied every deletion without a tombstone, or it is a fork that has reached that revision.
  const bool may_lag = history.upgrade_revision == 0 || heads.revision < history.upgrade_revision;
  ExclusiveJobs exclusive;
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    const JobIdentity& own = own_jobs[index];
    // The members store what this release has written before a client learns of it.
    if (!own.is_accepted() || is_portable_head(heads.entries.at(JobKeys(own.header.name).record))) continue;
    const auto same_job = std::ranges::find(identities, own.created_at, &JobIdentity::created_at);
    const auto same_id = std::ranges::find(identities, own.get_id(), &JobIdentity::get_id);
    const bool is_freed = same_id != identities.end() && same_id->has_freed_result();
    bool is_doubtful = heads.is_damaged || is_freed;
    if (same_job == identities.end()) {
      const bool is_after_divergence = std::cmp_less_equal(divergence, own.header.revision);
      if ((is_freed && !same_id->created_at) ||
          (!is_after_divergence && (may_lag || history.recovery_revision)))
        continue;
      is_doubtful |= !is_after_divergence;
    } else if (same_job->is_accepted() && (same_job != same_id || is_freed || same_job->rank >= own.rank)) {
      continue;  // Diverged databases never both accept a job, so another ID is a damaged one.
    }
    if (same_id != identities.end() && same_id != same_job && same_id->is_accepted()) {
      exclusive.blocked_jobs[own.header.name] = same_id->header.name;
    } else {
      (is_doubtful ? exclusive.doubtful_jobs : exclusive.jobs).push_back(jobs[index]);
    }
  }
  return exclusive;
}

void add_job_entries(const DatabaseContent& database, StoredJob& job) {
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

void add_exclusive_jobs(std::vector<StoredJob> jobs, std::vector<StoredJob>& cluster_jobs) {
  std::set<JobId> ids;
  std::set<std::optional<double>> creation_times;
  for (const StoredJob& job : jobs) {
    ids.insert(job.header.id);
    creation_times.insert(JobIdentity(job).created_at);
  }
  std::erase_if(cluster_jobs, [&](const StoredJob& job) { return ids.contains(job.header.id); });
  std::set<std::string> used_names;
  for (StoredJob& job : cluster_jobs) {
    // Without a tombstone, the members would restore the upload. Its ID may be that of a further job.
    if (creation_times.contains(JobIdentity(job).created_at))
      job = {{.id = job.header.id, .stage = RecordStage::kDeleted, .keeps_fragments = true}};
    used_names.insert(job.header.name);
  }
  for (StoredJob& job : jobs) {
    JobHeader& header = job.header;
    if (used_names.contains(header.name)) header.name = make_recovered_name(header.name, header.id);
    used_names.insert(header.name);
    cluster_jobs.push_back(std::move(job));
  }
}

}  // namespace dfamin
