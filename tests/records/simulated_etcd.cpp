#include "tests/records/simulated_etcd.h"

#include <fmt/format.h>

namespace dfamin {
namespace {

constexpr const char* kPartPrefix = "part/";

StoredJob make_head(JobHeader header) {
  std::string value = fmt::format("stage {} end {}", static_cast<int>(header.stage), header.end_id);
  return {std::move(header), {{kHeadKey, {0, std::move(value)}}}};
}

StoredEntries list_parts(StoredEntries entries) {
  std::erase_if(entries, [](const auto& entry) { return !entry.first.starts_with(kPartPrefix); });
  return entries;
}

}  // namespace

void SimulatedEtcd::create_job(const std::string& name, JobId job_id) {
  write_job(make_head({.id = job_id, .name = name}));
}

void SimulatedEtcd::put_entry(const std::string& name, const std::string& key, const std::string& value) {
  jobs.at(name).entries[key] = {++revision, value};
}

void SimulatedEtcd::seal_job(const std::string& name) {
  write_job(make_head({.id = jobs.at(name).header.id, .stage = RecordStage::kSealed, .name = name}));
}

void SimulatedEtcd::end_job(const std::string& name, std::uint64_t end_id) {
  write_job(make_head({.id = jobs.at(name).header.id,
                       .stage = RecordStage::kEnded,
                       .name = name,
                       .end_id = end_id,
                       .has_result = true}));
}

void SimulatedEtcd::delete_job(const std::string& name) {
  write_job({{.id = jobs.at(name).header.id, .stage = RecordStage::kDeleted, .name = name}});
}

void SimulatedEtcd::extend_placement(std::uint64_t digest) {
  placement_digests.push_back(digest);
  placement_revision = ++revision;
}

const StoredJob* SimulatedEtcd::find_job(JobId job_id) const {
  for (const auto& [name, job] : jobs) {
    if (job.header.id == job_id) return &job;
  }
  return nullptr;
}

void SimulatedEtcd::write_job(const StoredJob& job) {
  ++revision;
  if (job.header.stage == RecordStage::kDeleted) {
    jobs.erase(job.header.name);
    tombstones[job.header.id] = revision;
    return;
  }
  StoredJob& written = jobs[job.header.name];
  for (const auto& [key, entry] : job.entries) written.entries[key] = {revision, entry.value};
  if (!job.entries.contains(kHeadKey)) return;
  written.header = job.header;
  written.header.revision = revision;
  written.header.end_revision = job.header.end_id == 0 ? 0 : revision;
}

void SimulatedDatabase::require_term() const {
  if (etcd_.term != term_) throw UnavailableError("the term has ended");
}

DatabaseSnapshot SimulatedDatabase::read_records(const DatabaseQuery& query, const RecordSet& known) {
  require_term();
  DatabaseSnapshot snapshot{
      .generation = etcd_.generation,
      .revision = etcd_.revision,
      .members = etcd_.members,
      .members_revision = etcd_.members_revision,
      .placement = {etcd_.generation, {}, fmt::to_string(fmt::join(etcd_.placement_digests, " "))},
      .placement_revision = etcd_.placement_revision,
      .restoration_revision = etcd_.restoration_revision};
  snapshot.members.generation = etcd_.generation;
  for (const std::uint64_t digest : etcd_.placement_digests)
    snapshot.placement.versions.push_back({digest, etcd_.placement_revision});
  if (query.includes_cluster_record)
    snapshot.cluster_record = {etcd_.generation, etcd_.revision, etcd_.cluster_entries};
  for (const std::string& name : query.job_names) {
    if (!etcd_.jobs.contains(name)) continue;
    JobReading& reading = snapshot.jobs.emplace_back(JobReading{etcd_.jobs.at(name)});
    const StoredJob* known_job = known.find_job(reading.job.header.id);
    if (known_job == nullptr || known_job->header.generation != etcd_.generation ||
        list_parts(known_job->entries) != list_parts(reading.job.entries))
      continue;
    std::erase_if(reading.job.entries,
                  [](const auto& entry) { return entry.first.starts_with(kPartPrefix); });
    reading.omitted_prefixes.emplace_back(kPartPrefix);
  }
  for (const JobId job_id : query.tombstone_ids) {
    if (etcd_.tombstones.contains(job_id)) {
      snapshot.jobs.push_back(
          {{{.id = job_id, .stage = RecordStage::kDeleted, .revision = etcd_.tombstones.at(job_id)}}});
    }
  }
  for (JobReading& reading : snapshot.jobs) {
    reading.job.header.generation = etcd_.generation;
    reading.job.header.placement_digest = snapshot.placement.get_latest_digest();
  }
  return snapshot;
}

DatabaseListing SimulatedDatabase::list_jobs() {
  require_term();
  DatabaseListing listing;
  for (const auto& [name, job] : etcd_.jobs) listing.head_revisions[name] = job.header.revision;
  for (const auto& [job_id, revision] : etcd_.tombstones) listing.tombstone_ids.insert(job_id);
  return listing;
}

void SimulatedDatabase::write_members(const MemberList& members, Revision expected_revision) {
  require_term();
  if (etcd_.members_revision != expected_revision) return;
  etcd_.members = members;
  etcd_.members_revision = ++etcd_.revision;
}

void SimulatedDatabase::restore_placement(const PlacementRecord& placement, Revision expected_revision) {
  require_term();
  if (etcd_.placement_revision != expected_revision) return;
  etcd_.placement_digests.clear();
  for (const PlacementVersion& version : placement.versions) etcd_.extend_placement(version.digest);
}

void SimulatedDatabase::restore_job(const JobRestoration& restoration) {
  require_term();
  const JobHeader& header = restoration.job.header;
  if (header.stage != RecordStage::kDeleted && etcd_.tombstones.contains(header.id)) return;
  StoredEntries entries =
      etcd_.jobs.contains(header.name) ? etcd_.jobs.at(header.name).entries : StoredEntries();
  for (const auto& [key, expected_revision] : restoration.expected_revisions) {
    if (entries[key].revision != expected_revision) return;
  }
  etcd_.write_job(restoration.job);
  etcd_.restoration_revision = etcd_.revision;
}

}  // namespace dfamin
