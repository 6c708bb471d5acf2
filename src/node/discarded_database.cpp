#include "node/discarded_database.h"

#include <spdlog/spdlog.h>

#include "base/pinned_directory.h"
#include "cluster/membership/records.h"
#include "cluster/membership/upgrade.h"
#include "etcd/client/revision_offset.h"
#include "job/publication/stored_job_keys.h"
#include "job/records/job_lifecycle.h"
#include "node/name_list.h"
#include "storage/placement_log.h"

namespace dfamin {
namespace {

constexpr const char* kProblemPrefix = "mirrored/unrescued-jobs/";
constexpr std::chrono::seconds kCheckInterval{10};

std::vector<KeyValue> read_key(const std::filesystem::path& path, const char* key) {
  const DatabaseContent content = read_database_file(path, key);
  return content.entries.contains(key) ? std::vector{content.entries.at(key)} : std::vector<KeyValue>();
}

RevisionOffset read_offset(const std::filesystem::path& path) {
  return {read_key(path, kStartRevisionsKey), read_key(path, kNonceKey)};
}

/// Has the revisions that the nodes have seen. Is empty for a rebuilt database, whose jobs are all stored.
DatabaseContent read_heads(const std::filesystem::path& path) {
  const RevisionOffset offset = read_offset(path);
  if (offset.get_generation().nonce != 0) return {};
  DatabaseContent heads = read_database_file(path, kRecordPrefix);
  heads.revision = offset.translate_number(heads.revision);
  for (auto& [key, head] : heads.entries) {
    head.create_revision = offset.translate_number(head.create_revision);
    head.mod_revision = offset.translate_number(head.mod_revision);
  }
  return heads;
}

std::vector<StoredJob> fetch_cluster_heads(EtcdClient& etcd) {
  std::vector<StoredJob> jobs;
  for (const KeyValue& head : etcd.get_prefix(kRecordPrefix).entries)
    jobs.push_back(decode_stored_head(head));
  // Afterwards, so that a job that is deleted meanwhile is found among one of the two.
  for (const KeyValue& entry : etcd.get_prefix(kTombstonePrefix).entries)
    jobs.push_back(decode_stored_tombstone(entry));
  return jobs;
}

std::set<JobId> list_adoptable_ids(const RecordSet& records) {
  std::set<JobId> job_ids;
  for (const auto& [job_id, job] : records.get_jobs()) {
    if ((job.header.stage == RecordStage::kSealed || job.header.has_result) &&
        records.get_placement().has_version(job.header.placement_digest))
      job_ids.insert(job_id);
  }
  return job_ids;
}

/// Its deletion would otherwise free the fragments of the job that has the same ID. Returns whether it was
/// marked before: a rebuild can take back a new mark.
bool mark_shared_id(EtcdClient& etcd, const std::string& name) {
  std::optional<Job> job = find_job(etcd, name);
  if (!job || job->record.shares_id) return true;
  JobUpdate update{.record = job->record};
  update.record->shares_id = true;
  if (update_job(etcd, *job, std::move(update)) != UpdateOutcome::kApplied)
    throw UnavailableError(fmt::format("job {} has changed", name));
  return false;
}

/// `jobs` were stored under `placement`. The removed nodes that have their fragments are drained again.
void import_jobs(std::vector<StoredJob> jobs, const PlacementRecord& placement, RebuiltRecords& records) {
  if (jobs.empty()) return;
  for (StoredJob& job : jobs) {
    spdlog::warn("event=job_rescued job={} job_id={}", job.header.name, job.header.id);
    rebase_job(job, placement, records.placement);
  }
  add_exclusive_jobs(std::move(jobs), records.jobs);
  std::map<std::string, std::string>& entries = records.cluster_record.entries;
  for (const auto& [node, domains] :
       storage::PlacementLog(placement.encoded_log).get_roster().list_members()) {
    if (entries.erase(make_node_key(kDrainedPrefix, node)) > 0)
      entries[make_node_key(kRemovedPrefix, node)].clear();
  }
}

}  // namespace

DiscardedDatabase::DiscardedDatabase(const NodeConfig& config, Membership& membership, RecordStore& store)
    : node_id_(config.address.id),
      path_(NodeFiles(config).discarded_database),
      restoration_marker_(std::filesystem::path(path_).replace_extension("restore")),
      membership_(membership),
      store_(store) {}

bool DiscardedDatabase::needs_rebuild() {
  const bool has_file = std::filesystem::exists(path_);
  if (!has_file) {
    problem_.clear();
    std::filesystem::remove(restoration_marker_);
  }
  const bool checks_store = membership_.is_drained() && (!unadopted_ids_ || !unadopted_ids_->empty());
  bool has_jobs = false;
  if ((has_file || checks_store) && Clock::now() >= next_check_time_) {
    next_check_time_ = Clock::now() + kCheckInterval;
    if (checks_store)
      unadopted_ids_ = find_unrecorded_ids(membership_.get_etcd(), list_adoptable_ids(store_.copy_records()));
    has_jobs = (has_file && check_file()) || (checks_store && !unadopted_ids_->empty());
  }
  announce_problem();
  return has_jobs;
}

bool DiscardedDatabase::check_file() {
  EtcdClient& etcd = membership_.get_etcd();
  std::map<std::string, std::string> entries;
  if (const std::optional<KeyValue> entry = etcd.get_key(kLegacyUpgradeKey))
    entries[entry->key] = entry->value;
  const std::string file = fmt::format("{} on node {}", restore_directory_names(path_), node_id_);
  ExclusiveJobs exclusive;
  bool is_damaged = true;
  try {
    const DatabaseContent heads = read_heads(path_);
    is_damaged = heads.is_damaged;
    if (!heads.entries.empty())
      exclusive =
          select_jobs(heads, fetch_cluster_heads(etcd), entries, membership_.get_history().member_changes);
  } catch (const CorruptDataError& error) {
    spdlog::warn("{}: {}", file, error.what());
  }
  std::vector<std::string> sentences;
  // In any other cluster, the members have stored all that it had.
  if (is_damaged && !entries.empty())
    sentences.push_back(
        fmt::format("{} is damaged. Keep it if `dfamin jobs` lacks a job, and otherwise delete it.", file));
  const auto add_sentence = [&](const std::vector<StoredJob>& jobs, const std::string& remedy) {
    std::vector<std::string> names(jobs.size());
    std::ranges::transform(jobs, names.begin(), [](const StoredJob& job) { return job.header.name; });
    if (!names.empty())
      sentences.push_back(fmt::format("Only {} has the jobs {}. {}", file, join_names(names), remedy));
  };
  add_sentence(exclusive.jobs, "That node restores them by rebuilding etcd. If this lasts, check its log.");
  add_sentence(exclusive.doubtful_jobs,
               fmt::format("They may have been deleted. To restore them, create the empty file {} there. If "
                           "they were deleted, delete the database.",
                           restore_directory_names(restoration_marker_)));
  for (const auto& [name, other_name] : exclusive.blocked_jobs) {
    const std::string remedy =
        mark_shared_id(etcd, other_name)
            ? fmt::format("Download {} and delete it, and {} returns.", other_name, name)
            : fmt::format("Do not delete {} yet.", other_name);
    sentences.push_back(
        fmt::format("Only {} has the job {}, and job {} has its ID. {}", file, name, other_name, remedy));
  }
  const std::string previous_problem = std::exchange(problem_, fmt::format("{}", fmt::join(sentences, " ")));
  if (problem_.empty()) {
    std::filesystem::remove(path_);
  } else if (exclusive.jobs.empty() && problem_ != previous_problem) {
    spdlog::error("event=jobs_not_rescued: {}", problem_);
  }
  return !exclusive.jobs.empty();
}

/// An announcement lasts until the next rebuild.
void DiscardedDatabase::announce_problem() {
  const std::string key = kProblemPrefix + std::to_string(node_id_);
  const auto mirror = membership_.get_mirror();
  const auto entry = mirror->get_entries().find(key);
  if (problem_ == (entry == mirror->get_entries().end() ? "" : entry->second.value)) return;
  membership_.get_etcd().commit_transaction(
      {.on_success = {problem_.empty() ? make_delete(key) : make_put(key, problem_)}});
}

void DiscardedDatabase::rescue_jobs(RebuiltRecords& records) const {
  if (unadopted_ids_) {
    const RecordSet stored = store_.copy_records();
    std::vector<StoredJob> jobs;
    for (const JobId job_id : *unadopted_ids_) {
      const auto is_later_record = [&](const StoredJob& job) {
        return job.header.id == job_id && job.header.generation > stored.find_job(job_id)->header.generation;
      };
      if (std::ranges::none_of(records.jobs, is_later_record)) jobs.push_back(*stored.find_job(job_id));
    }
    import_jobs(std::move(jobs), stored.get_placement(), records);
  }
  if (!std::filesystem::exists(path_)) return;
  std::vector<StoredJob> jobs;
  PlacementRecord placement;
  try {
    jobs =
        select_jobs(read_heads(path_), records.jobs, records.cluster_record.entries, records.members.changes)
            .jobs;
    if (jobs.empty()) return;
    const DatabaseContent content = read_database_file(path_, "");
    for (StoredJob& job : jobs) add_job_entries(content, job);
    if (content.entries.contains(kPlacementKey))
      placement = decode_placement(content.entries.at(kPlacementKey));
  } catch (const std::runtime_error& error) {
    // The rebuild goes on, and needs_rebuild reads the file again.
    return spdlog::warn("{}: {}", path_.string(), error.what());
  }
  import_jobs(std::move(jobs), placement, records);
}

ExclusiveJobs DiscardedDatabase::select_jobs(const DatabaseContent& heads,
                                             std::span<const StoredJob> cluster_jobs,
                                             const std::map<std::string, std::string>& cluster_entries,
                                             const MemberChanges& changes) const {
  SharedHistory history{changes.migration_revision};
  if (cluster_entries.contains(kLegacyUpgradeKey)) {
    const LegacyUpgrade upgrade = nlohmann::json::parse(cluster_entries.at(kLegacyUpgradeKey));
    history = {std::min(history.upgrade_revision, upgrade.revision),
               read_offset(path_).find_divergence(upgrade.start_revisions)};
  }
  ExclusiveJobs exclusive = find_exclusive_jobs(heads, cluster_jobs, history);
  if (std::filesystem::exists(restoration_marker_))
    std::ranges::move(std::exchange(exclusive.doubtful_jobs, {}), std::back_inserter(exclusive.jobs));
  return exclusive;
}

std::vector<std::string> list_unrescued_job_problems(const MirrorSnapshot& mirror) {
  std::vector<std::string> problems;
  for (const auto& [key, entry] : mirror.get_entries()) {
    if (key.starts_with(kProblemPrefix)) problems.push_back(entry.value);
  }
  return problems;
}

}  // namespace dfamin
