#include "node/discarded_database.h"

#include <spdlog/spdlog.h>

#include "etcd/client/revision_offset.h"
#include "job/publication/stored_job_keys.h"
#include "node/name_list.h"

namespace dfamin {
namespace {

constexpr const char* kProblemPrefix = "mirrored/unrescued-jobs/";

/// Returns none if the file is damaged.
DatabaseContent read_discarded_heads(const std::filesystem::path& path) try {
  // Such a database has been through a recovery of a later release, and its revisions are not the job IDs.
  if (!read_database_file(path, kStartRevisionsKey).entries.empty()) return {};
  return read_database_file(path, kRecordPrefix);
} catch (const CorruptDataError& error) {
  spdlog::warn("{}: {}", path.string(), error.what());
  return {};
}

/// Whether `placement` locates all segments that the database at `path` refers to.
bool locates_discarded_jobs(const std::filesystem::path& path, const PlacementRecord& placement) {
  const DatabaseContent content = read_database_file(path, kPlacementKey);
  const auto entry = content.entries.find(kPlacementKey);
  return entry != content.entries.end() &&
         placement.has_version(decode_placement(entry->second).get_latest_digest());
}

}  // namespace

bool DiscardedDatabase::needs_rebuild(RecordStore& store) {
  constexpr std::chrono::minutes kRetryInterval{1};
  const bool has_file = std::filesystem::exists(path_);
  if (!has_file) problem_.clear();
  if (Clock::now() < next_check_time_ || !has_file) return false;
  next_check_time_ = Clock::now() + kRetryInterval;
  std::vector<StoredJob> heads;
  Revision migration_revision = 0;
  const PlacementRecord placement = store.read_content([&](const StoreContent& content) {
    migration_revision = content.records.get_members().changes.migration_revision;
    for (const auto& [job_id, job] : content.records.get_jobs()) {
      heads.push_back({job.header});
      if (job.entries.contains(kHeadKey)) heads.back().entries[kHeadKey] = job.entries.at(kHeadKey);
    }
    return content.records.get_placement();
  });
  std::vector<std::string> lost_names;
  if (!select_jobs(heads, placement, migration_revision, lost_names).empty()) return true;
  if (lost_names.empty()) {
    std::filesystem::remove(path_);
    next_check_time_ = {};
  } else {
    problem_ = fmt::format(
        "Only {} on node {} has the jobs {}, but it is damaged, or the cluster has other IDs or another "
        "placement log. Submit them again unless they were deleted, and delete that file.",
        path_.string(), node_id_, join_names(std::move(lost_names)));
    spdlog::error("event=jobs_not_rescued: {}", problem_);
  }
  return false;
}

void DiscardedDatabase::announce_problem(Membership& membership) const {
  const std::string key = kProblemPrefix + std::to_string(node_id_);
  const auto mirror = membership.get_mirror();
  const auto entry = mirror->get_entries().find(key);
  if (problem_ == (entry == mirror->get_entries().end() ? "" : entry->second.value)) return;
  membership.get_etcd().commit_transaction(
      {.on_success = {problem_.empty() ? make_delete(key) : make_put(key, problem_)}});
}

void DiscardedDatabase::rescue_jobs(RebuiltRecords& records) const {
  if (!std::filesystem::exists(path_)) return;
  std::vector<std::string> lost_names;
  std::vector<StoredJob> jobs;
  try {
    jobs =
        select_jobs(records.jobs, records.placement, records.members.changes.migration_revision, lost_names);
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());  // The rebuild goes on, and needs_rebuild reads the file again.
  }
  if (jobs.empty()) return;
  for (const StoredJob& job : jobs)
    spdlog::warn("event=job_rescued job={} job_id={}", job.header.name, job.header.id);
  add_exclusive_jobs(std::move(jobs), read_database_file(path_, ""), records.jobs);
}

std::vector<StoredJob> DiscardedDatabase::select_jobs(std::span<const StoredJob> cluster_jobs,
                                                      const PlacementRecord& placement,
                                                      Revision migration_revision,
                                                      std::vector<std::string>& lost_names) const {
  ExclusiveJobs exclusive =
      find_exclusive_jobs(read_discarded_heads(path_), cluster_jobs, migration_revision);
  lost_names = std::move(exclusive.unrescued_names);
  if (exclusive.jobs.empty() || locates_discarded_jobs(path_, placement)) return std::move(exclusive.jobs);
  for (const StoredJob& job : exclusive.jobs) lost_names.push_back(job.header.name);
  return {};
}

std::vector<std::string> list_unrescued_job_problems(const MirrorSnapshot& mirror) {
  std::vector<std::string> problems;
  for (const auto& [key, entry] : mirror.get_entries()) {
    if (key.starts_with(kProblemPrefix)) problems.push_back(entry.value);
  }
  return problems;
}

}  // namespace dfamin
