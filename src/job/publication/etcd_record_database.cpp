#include "job/publication/etcd_record_database.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/records.h"
#include "cluster/membership/stored_cluster_keys.h"
#include "job/records/job_history.h"
#include "job/records/job_lifecycle.h"

namespace dfamin {
namespace {

/// Is rewritten with each restoration of a job.
constexpr const char* kLatestRestorationKey = "job/latest-restoration";
constexpr std::size_t kMaxReadCount = kMaxTransactionOperations - 32;
/// With more new keys, a prefix is read in pages instead.
constexpr std::size_t kMaxChangeCount = 2048;

std::vector<Operation> make_job_reads(const std::string& name) {
  const JobKeys keys(name);
  std::vector<Operation> reads;
  for (const KeyMapping& key : list_stored_keys(keys)) reads.push_back(make_get(key.etcd_key));
  for (const KeyMapping& prefix : list_stored_prefixes(keys))
    // With the count comes the first key, which is the only one of a small job.
    reads.push_back(prefix.etcd_key == keys.part_prefix
                        ? make_get_range(prefix.etcd_key, prefix.etcd_key + '\xff', 1)
                        : make_count_prefix(prefix.etcd_key));
  return reads;
}

Revision get_mod_revision(std::span<const KeyValue> entries) {
  return entries.empty() ? 0 : entries[0].mod_revision;
}

std::vector<Operation> make_cluster_reads(bool includes_cluster_record) {
  std::vector reads{make_get(kMemberListKey), make_get(kPlacementKey), make_get(kLatestRestorationKey),
                    make_get(kLatestChangeKey)};
  if (includes_cluster_record) {
    reads.insert(reads.end(), {make_get_prefix(kViewPrefix), make_get_prefix(kDrainedPrefix),
                               make_get_prefix(kHistoryPrefix)});
  }
  return reads;
}

/// `entries` are the results of make_cluster_reads. Returns the revision of kLatestChangeKey.
Revision decode_cluster_reads(std::span<const std::vector<KeyValue>> entries, Revision revision,
                              DatabaseSnapshot& snapshot) {
  for (const KeyValue& entry : entries[0]) snapshot.members = decode_member_list(entry.value);
  snapshot.members_revision = get_mod_revision(entries[0]);
  for (const KeyValue& entry : entries[1]) snapshot.placement = decode_placement(entry);
  snapshot.placement_revision = get_mod_revision(entries[1]);
  snapshot.members.generation = snapshot.placement.generation = snapshot.generation;
  snapshot.restoration_revision = get_mod_revision(entries[2]);
  for (const std::vector<KeyValue>& range : entries.subspan(4)) {
    if (!snapshot.cluster_record) snapshot.cluster_record = {snapshot.generation, revision};
    for (const KeyValue& entry : range) {
      if (is_in_cluster_record(entry.key)) snapshot.cluster_record->entries.emplace(entry.key, entry.value);
    }
  }
  return get_mod_revision(entries[3]);
}

std::vector<Operation> make_restoration_markers() {
  return {make_put(kLatestRestorationKey, encode_record({})), make_change_marker(), make_upload_marker()};
}

}  // namespace

bool is_in_cluster_record(const std::string& key) {
  return is_stored_cluster_key(key) || key.starts_with(kHistoryPrefix);
}

TransactionResult EtcdRecordDatabase::read_keys(std::vector<Operation> operations) {
  TransactionResult result = etcd_.commit_transaction(
      {.conditions = {fence_}, .on_success = std::move(operations), .needs_confirmation = true});
  if (!result.succeeded) throw UnavailableError("the term of this coordinator has ended");
  for (std::vector<KeyValue>& entries : result.entries) {
    for (KeyValue& entry : entries) entry.mod_revision = std::min(entry.mod_revision, result.revision);
  }
  latest_revision_ = result.revision;
  return result;
}

std::optional<Revision> EtcdRecordDatabase::write_keys(std::vector<Compare> conditions,
                                                       std::vector<Operation> operations) {
  conditions.push_back(fence_);
  const TransactionResult result = etcd_.commit_transaction({std::move(conditions), std::move(operations)});
  return result.succeeded ? std::optional(result.revision) : std::nullopt;
}

void EtcdRecordDatabase::visit_prefix(const std::string& prefix, std::size_t page_size,
                                      const std::function<void(KeyValue)>& visit) {
  for (std::string first_key = prefix;;) {
    TransactionResult page = read_keys({make_get_range(first_key, prefix + '\xff', page_size)});
    std::vector<KeyValue>& entries = page.entries.at(0);
    const bool is_last = entries.size() < page_size;
    if (!is_last) first_key = entries.back().key + '\0';
    for (KeyValue& entry : entries) visit(std::move(entry));
    if (is_last) return;
  }
}

DatabaseSnapshot EtcdRecordDatabase::read_records(const DatabaseQuery& query, const RecordSet& known) {
  DatabaseSnapshot snapshot;
  auto name = query.job_names.begin();
  auto tombstone_id = query.tombstone_ids.begin();
  for (bool is_last = false; !is_last;) {
    std::vector<Operation> reads;
    std::vector<std::size_t> job_indexes;
    for (; name != query.job_names.end() && reads.size() < kMaxReadCount; ++name) {
      job_indexes.push_back(reads.size());
      std::ranges::move(make_job_reads(*name), std::back_inserter(reads));
    }
    const std::size_t first_tombstone_index = reads.size();
    for (; tombstone_id != query.tombstone_ids.end() && reads.size() < kMaxReadCount; ++tombstone_id)
      reads.push_back(make_get(get_tombstone_key(*tombstone_id)));
    const std::size_t cluster_index = reads.size();
    // The placement is read last, so that it locates the segments of all jobs.
    is_last = name == query.job_names.end() && tombstone_id == query.tombstone_ids.end();
    if (is_last)
      std::ranges::move(make_cluster_reads(query.includes_cluster_record), std::back_inserter(reads));

    const TransactionResult result = read_keys(std::move(reads));
    snapshot.generation = etcd_.get_generation();
    for (const std::size_t index : job_indexes) {
      if (!result.entries.at(index).empty()) snapshot.jobs.push_back(read_job(result, index, known));
    }
    for (std::size_t index = first_tombstone_index; index < cluster_index; ++index) {
      for (const KeyValue& entry : result.entries.at(index))
        snapshot.jobs.push_back({decode_stored_tombstone(entry)});
    }
    if (is_last) {
      latest_change_revision_ =
          decode_cluster_reads(std::span(result.entries).subspan(cluster_index), result.revision, snapshot);
    }
  }
  snapshot.revision = latest_revision_;
  for (JobReading& reading : snapshot.jobs) {
    reading.job.header.generation = snapshot.generation;
    reading.job.header.placement_digest = snapshot.placement.get_latest_digest();
  }
  return snapshot;
}

JobReading EtcdRecordDatabase::read_job(const TransactionResult& result, std::size_t index,
                                        const RecordSet& known) {
  JobReading reading{decode_stored_head(result.entries.at(index).at(0))};
  const JobKeys keys(reading.job.header.name);
  for (const KeyMapping& key : list_stored_keys(keys)) {
    for (const KeyValue& entry : result.entries.at(index++))
      reading.job.entries.try_emplace(key.entry_key, StoredValue{entry.mod_revision, entry.value});
  }
  const StoredJob* known_job = known.find_job(reading.job.header.id);
  if (known_job != nullptr && known_job->header.generation != etcd_.get_generation()) known_job = nullptr;
  for (const KeyMapping& prefix : list_stored_prefixes(keys)) {
    const std::vector<KeyValue>& entries = result.entries.at(index);
    const std::size_t key_count = result.key_counts.at(index++);
    if (entries.size() < key_count) {
      read_prefix(prefix, key_count, result.revision, known_job, reading);
      continue;
    }
    for (const KeyValue& entry : entries)
      reading.job.entries[prefix.get_entry_key(entry.key)] = {entry.mod_revision, entry.value};
  }
  return reading;
}

/// The prefix had `key_count` keys at `revision`. Those that were created later may be of another job.
void EtcdRecordDatabase::read_prefix(const KeyMapping& prefix, std::size_t key_count, Revision revision,
                                     const StoredJob* known, JobReading& reading) {
  std::size_t known_count = 0;
  Revision known_revision = 0;
  if (known != nullptr) {
    for (auto entry = known->entries.lower_bound(prefix.entry_key);
         entry != known->entries.end() && entry->first.starts_with(prefix.entry_key); ++entry) {
      ++known_count;
      known_revision = std::max(known_revision, entry->second.revision);
    }
  }
  std::size_t new_count = 0;
  const auto add_entry = [&](KeyValue entry) {
    if (entry.create_revision > revision) return;
    const std::string key = prefix.get_entry_key(entry.key);
    new_count += known == nullptr || !known->entries.contains(key) ? 1 : 0;
    reading.job.entries[key] = {std::min(entry.mod_revision, latest_revision_), std::move(entry.value)};
  };
  // Equal counts can hide a change: during an upload, one lost and one new key, and by the end of a job of
  // release 0.1.0, the hashes of its parts.
  const RecordStage stage = reading.job.header.stage;
  if (known_count > 0 && known_count <= key_count && key_count - known_count <= kMaxChangeCount &&
      (known_count < key_count || stage == RecordStage::kUploading || stage != known->header.stage)) {
    RangeResult changes = etcd_.get_changes(prefix.etcd_key, known_revision, stop_token_);
    latest_revision_ = std::max(latest_revision_, changes.revision);
    for (KeyValue& entry : changes.entries) add_entry(std::move(entry));
  }
  if (known_count + new_count == key_count) return reading.omitted_prefixes.push_back(prefix.entry_key);
  std::size_t read_count = 0;
  visit_prefix(prefix.etcd_key, prefix.page_size, [&](KeyValue entry) {
    read_count += entry.create_revision <= revision ? 1 : 0;
    add_entry(std::move(entry));
  });
  if (read_count != key_count)
    throw UnavailableError(fmt::format("job {} was deleted while it was read", reading.job.header.name));
}

DatabaseListing EtcdRecordDatabase::list_jobs() {
  constexpr std::size_t kPageSize = 1024;
  DatabaseListing listing;
  visit_prefix(kRecordPrefix, kPageSize, [&](const KeyValue& entry) {
    listing.head_revisions[entry.key.substr(std::string_view(kRecordPrefix).size())] = entry.mod_revision;
  });
  const auto add_tombstone = [&](const KeyValue& entry) {
    tombstone_ids_.insert(decode_tombstone_id(entry.key));
  };
  const TransactionResult count = read_keys({make_count_prefix(kTombstonePrefix)});
  if (tombstone_revision_ != 0 && tombstone_ids_.size() < count.key_counts.at(0))
    std::ranges::for_each(etcd_.get_changes(kTombstonePrefix, tombstone_revision_, stop_token_).entries,
                          add_tombstone);
  if (tombstone_ids_.size() != count.key_counts.at(0)) {
    tombstone_ids_.clear();
    visit_prefix(kTombstonePrefix, kPageSize, add_tombstone);
  }
  tombstone_revision_ = count.revision;
  listing.tombstone_ids = tombstone_ids_;
  return listing;
}

void EtcdRecordDatabase::write_members(const MemberList& members, Revision expected_revision) {
  std::vector conditions{compare_mod_revision(kMemberListKey, expected_revision)};
  if (voters_revision_) conditions.push_back(compare_mod_revision(kVotersKey, *voters_revision_));
  if (!write_keys(std::move(conditions), make_member_operations(members))) return;
  spdlog::info("event=members_written member_count={} previous_member_count={} change_count={}",
               members.members.size(), members.previous_members.size(), members.changes.count);
}

void EtcdRecordDatabase::restore_placement(const PlacementRecord& placement, Revision expected_revision) {
  if (write_keys({compare_mod_revision(kPlacementKey, expected_revision)},
                 {make_placement_operation(placement)}))
    spdlog::warn("event=placement_adopted version={}", placement.versions.size());
}

void EtcdRecordDatabase::restore_job(const JobRestoration& restoration) {
  const StoredJob& job = restoration.job;
  if (job.header.stage == RecordStage::kDeleted) return restore_tombstone(restoration);
  const JobKeys keys(job.header.name);
  Revision head_revision = restoration.expected_revisions.at(kHeadKey);
  const auto make_conditions = [&] {
    return std::vector{compare_mod_revision(keys.record, head_revision),
                       compare_create_revision(get_tombstone_key(job.header.id), 0)};
  };
  // Keys that have outlived their head may be outdated, or of another job.
  if (head_revision == 0 && !write_keys(make_conditions(), keys.make_deletions())) return;
  for (const std::vector<std::string>& entry_keys : group_entry_keys(job)) {
    std::vector<Compare> conditions = make_conditions();
    std::vector<Operation> operations = make_restoration_markers();
    for (const std::string& key : entry_keys) {
      const Operation& put = operations.emplace_back(make_entry_operation(job, key));
      conditions.push_back(compare_mod_revision(put.key, restoration.expected_revisions.at(key)));
    }
    const std::optional<Revision> revision = write_keys(std::move(conditions), std::move(operations));
    if (!revision) return;
    if (entry_keys[0] == kHeadKey) head_revision = *revision;
  }
  spdlog::warn("event=job_adopted job={} job_id={} key_count={}", job.header.name, job.header.id,
               job.entries.size());
}

void EtcdRecordDatabase::restore_tombstone(const JobRestoration& restoration) {
  const JobHeader& header = restoration.job.header;
  std::vector<Compare> conditions;
  std::vector<Operation> operations = make_restoration_markers();
  operations.push_back(make_tombstone_operation(header));
  if (!header.name.empty()) {
    const JobKeys keys(header.name);
    conditions.push_back(compare_mod_revision(keys.record, restoration.expected_revisions.at(kHeadKey)));
    std::ranges::move(keys.make_deletions(), std::back_inserter(operations));
  }
  if (write_keys(std::move(conditions), std::move(operations)))
    spdlog::warn("event=tombstone_adopted job_id={}", header.id);
}

}  // namespace dfamin
