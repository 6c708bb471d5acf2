#include "job/records/job_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "api/job_name.h"
#include "api/job_service.h"
#include "engine/resources.h"
#include "job/records/job_history.h"
#include "job/records/symbol_store.h"

namespace dfamin {
namespace {

constexpr const char* kActivityPrefix = "job/activity/";
constexpr const char* kRefusalPrefix = "scrubbed/job/refusal/";
static_assert(std::string_view(kRefusalPrefix).starts_with(kScrubbedPrefix));
/// Omits only unconfirmed uploads, whose keys follow all others but `upload_error`.
constexpr std::size_t kMaxAttachedRefusalCount = 8;

/// Releases without scratch files stored one estimate, with which everything stays in memory. The least
/// memory of such a job is at least that of its shape, and a shortage gets it more.
JobRecord update_estimate(JobRecord record) {
  JobSpecification& job = record.specification;
  if (job.in_memory_bytes == 0) {
    job.in_memory_bytes = job.memory_bytes;
    job.memory_bytes = std::min(job.memory_bytes, estimate_resources({job.shape}).memory_bytes);
  }
  return record;
}

void attach_progress(Job& job, std::span<const KeyValue> entries) {
  job.progress_revision = entries.empty() ? 0 : entries[0].mod_revision;
  job.progress = entries.empty() ? ProgressRecord{} : decode_record(entries[0].value).get<ProgressRecord>();
}

/// `entries` are in order of their keys, and may include those of other jobs.
void attach_refusals(Job& job, std::span<const KeyValue> entries) {
  const JobKeys keys(job.name);
  bool is_confirmed = false;
  for (auto entry = std::ranges::lower_bound(entries, keys.refusal_prefix, {}, &KeyValue::key);
       entry != entries.end() && entry->key.starts_with(keys.refusal_prefix); ++entry) {
    const nlohmann::json fields = decode_record(entry->value);
    if (entry->key.starts_with(keys.unconfirmed_prefix)) {
      is_confirmed |= entry->key == keys.unconfirmed_prefix;  // It precedes the marks.
      job.has_unconfirmed_upload = !is_confirmed;
      continue;
    }
    if (entry->key == keys.legacy_upload) {
      job.legacy_symbol_hash = fields.at("symbol_hash");
      continue;
    }
    if (entry->key == keys.data_status) job.data_status = fields.at("data_status");
    if (entry->key == keys.ambiguous_digest) job.is_digest_ambiguous = job.has_digest_collision = true;
    if (entry->key == keys.refused_tables) job.is_digest_ambiguous = true;
    if (entry->key == keys.refused_input) job.refused_input = fields.at("reason");
    if (entry->key == keys.refused_submission) job.refused_submission = fields.at("reason");
    if (entry->key == keys.upload_error) job.upload_error = fields.at("reason");
    if (entry->key != keys.upload_error || job.record.state == JobState::kUploading)
      job.upload_revision = std::max(job.upload_revision, entry->mod_revision);
  }
}

/// `entries` are as for attach_refusals.
void attach_activity(Job& job, std::span<const KeyValue> entries) {
  if (job.record.state != JobState::kUploading) return;
  const std::string key = kActivityPrefix + job.name;
  const auto entry = std::ranges::lower_bound(entries, key, {}, &KeyValue::key);
  if (entry != entries.end() && entry->key == key)
    job.upload_revision = std::max(job.upload_revision, entry->mod_revision);
}

}  // namespace

JobKeys::JobKeys(const std::string& name)
    : record(kRecordPrefix + name),
      progress(kProgressPrefix + name),
      activity(kActivityPrefix + name),
      idle_time("job/idle/" + name),
      hash_key("job/key/" + name),
      refusal_prefix(kRefusalPrefix + name + "/"),
      refused_input(refusal_prefix + "input"),
      ambiguous_digest(refusal_prefix + "digest"),
      refused_tables(refusal_prefix + "tables"),
      data_status(refusal_prefix + "data"),
      refused_submission(refusal_prefix + "submission"),
      upload_error(refusal_prefix + "upload"),
      legacy_upload(refusal_prefix + "legacy"),
      unconfirmed_prefix(refusal_prefix + "unconfirmed/"),
      ended_upload_prefix("job/ended-upload/" + name + "/"),
      symbol_hash("scrubbed/job/symbols/" + name),
      symbol_content_prefix("job/symbols/" + name + "/"),
      former_placement(kFormerPlacementPrefix + name),
      part_prefix("job/part/" + name + "/"),
      receipt_prefix("job/receipt/" + name + "/") {
  validate_job_name(name);
}

std::string JobKeys::get_part_key(std::uint64_t end_state) const {
  return fmt::format("{}{:016x}", part_prefix, end_state);
}

std::string JobKeys::get_receipt_prefix(StateNumber part_first_state) const {
  return fmt::format("{}{:x}/", receipt_prefix, part_first_state);
}

std::vector<Operation> JobKeys::make_deletions() const {
  std::vector<Operation> operations;
  for (const std::string* key :
       {&record, &progress, &activity, &idle_time, &hash_key, &former_placement, &symbol_hash})
    operations.push_back(make_delete(*key));
  for (const std::string* prefix :
       {&refusal_prefix, &ended_upload_prefix, &symbol_content_prefix, &part_prefix, &receipt_prefix})
    operations.push_back(make_delete_prefix(*prefix));
  return operations;
}

Job decode_job(const KeyValue& record_entry) {
  JobRecord record = update_estimate(decode_record(record_entry.value).get<JobRecord>());
  if (record.job_id == 0) record.job_id = static_cast<JobId>(record_entry.create_revision);
  if (record.creation_position == 0) record.creation_position = record_entry.create_revision;
  const JobId job_id = record.job_id;
  return {.name = record_entry.key.substr(std::string_view(kRecordPrefix).size()),
          .id = job_id,
          .create_revision = record_entry.create_revision,
          .revision = record_entry.mod_revision,
          .record = std::move(record)};
}

std::optional<Job> find_job(EtcdClient& etcd, const std::string& name) {
  const JobKeys keys(name);
  const auto result = etcd.commit_transaction(
      {.on_success = {make_get(keys.record), make_get(keys.progress),
                      make_get_range(keys.refusal_prefix, keys.upload_error, kMaxAttachedRefusalCount),
                      make_get(keys.activity), make_get(keys.symbol_hash), make_get(keys.upload_error),
                      make_get(kLatestChangeKey)}});
  if (result.entries[0].empty()) return std::nullopt;
  Job job = decode_job(result.entries[0][0]);
  attach_progress(job, result.entries[1]);
  attach_refusals(job, result.entries[2]);
  attach_refusals(job, result.entries[5]);
  attach_activity(job, result.entries[3]);
  for (const KeyValue& entry : result.entries[4]) job.symbol_hash = decode_symbol_hash(entry);
  for (const KeyValue& entry : result.entries[6]) job.change_revision = entry.mod_revision;
  job.read_revision = result.revision;
  return job;
}

Job read_job(EtcdClient& etcd, const std::string& name, JobId job_id) {
  std::optional<Job> job = find_job(etcd, name);
  if (job && (job_id == 0 || job_id == job->id)) return std::move(*job);
  throw JobNotFoundError(job_id == 0 ? fmt::format("job {} does not exist", name)
                                     : fmt::format("job {} with ID {} was deleted", name, job_id));
}

void require_not_abandoned(const Job& job) {
  // A small job can fail before its submission is answered.
  if (job.record.specification.shards.is_invalid) {
    throw InvalidInputError(
        fmt::format("job {} has failed: {}; delete it to use its name again", job.name, job.record.reason));
  }
  if (job.record.has_ended() && job.record.state != JobState::kComplete) {
    throw JobRefusedError(fmt::format("job {} has the state {}; delete it to use its name again", job.name,
                                      get_state_name(job.record.state)));
  }
}

std::vector<Job> read_all_jobs(EtcdClient& etcd) {
  const auto result = etcd.commit_transaction(
      {.on_success = {make_get_prefix(kRecordPrefix), make_get_prefix(kProgressPrefix),
                      make_get_prefix(kRefusalPrefix), make_get_prefix(kActivityPrefix),
                      make_get(kLatestChangeKey)}});
  std::vector<Job> jobs;
  for (const KeyValue& entry : result.entries[0]) {
    Job& job = jobs.emplace_back(decode_job(entry));
    const std::string key = kProgressPrefix + job.name;
    const auto progress = std::ranges::lower_bound(result.entries[1], key, {}, &KeyValue::key);
    if (progress != result.entries[1].end() && progress->key == key) attach_progress(job, {progress, 1});
    attach_refusals(job, result.entries[2]);
    attach_activity(job, result.entries[3]);
    for (const KeyValue& marker : result.entries[4]) job.change_revision = marker.mod_revision;
  }
  std::ranges::sort(jobs, {}, &Job::get_creation_key);
  return jobs;
}

void write_refusal_keys(EtcdClient& etcd, Job& job, std::vector<Operation> operations) {
  // A job that has not started has no epoch that a change of its record would end.
  for (Job latest = job;
       !latest.record.may_have_refusals && latest.record.started_at == 0 && !latest.record.has_ended();) {
    JobUpdate update{.record = latest.record, .operations = operations};
    update.record->may_have_refusals = true;
    if (update_job(etcd, latest, std::move(update)) == UpdateOutcome::kApplied) {
      job.record = latest.record;
      job.revision = job.change_revision = job.upload_revision = latest.revision;
      return;
    }
    std::optional<Job> current = find_job(etcd, job.name);
    if (!current || current->id != job.id) return;
    latest = std::move(*current);
  }
  job.upload_revision =
      etcd.commit_transaction({{JobKeys(job.name).compare_exists(job)}, std::move(operations)}).revision;
}

void record_data_status(EtcdClient& etcd, Job& job, int data_status) {
  if (std::exchange(job.data_status, data_status) == data_status) return;
  write_refusal_keys(
      etcd, job, {make_put(JobKeys(job.name).data_status, encode_record({{"data_status", data_status}}))});
}

UpdateOutcome update_job(EtcdClient& etcd, Job& job, JobUpdate update) {
  const JobKeys keys(job.name);
  Transaction transaction{
      std::move(update.conditions), std::move(update.operations), {make_get(keys.progress)}};
  // The fence: only the current epoch writes.
  transaction.conditions.push_back(keys.compare_unchanged(job));
  // Orders the writes within an epoch, where one with an unknown outcome may arrive late.
  transaction.conditions.push_back(compare_mod_revision(keys.progress, job.progress_revision));
  if (update.record) {
    update.record->job_id = job.id;
    update.record->creation_position = job.record.creation_position;
    update.record->epoch_number = job.record.epoch_number + 1;
    transaction.on_success.push_back(make_put(keys.record, encode_record(*update.record)));
    transaction.on_success.push_back(make_change_marker());
  }
  if (update.progress) {
    transaction.on_success.push_back(make_put(keys.progress, encode_record(*update.progress)));
  }
  if (update.record) {
    if (auto operation =
            make_history_update(job.name, *update.record, update.progress.value_or(job.progress)))
      transaction.on_success.push_back(std::move(*operation));
  }

  const TransactionResult result = etcd.commit_transaction(transaction);
  if (!result.succeeded) {
    const Revision expected_revision = job.progress_revision;
    attach_progress(job, result.entries[0]);
    return job.progress_revision == expected_revision ? UpdateOutcome::kFenced
                                                      : UpdateOutcome::kProgressChanged;
  }
  if (update.record) {
    job.record = std::move(*update.record);
    job.revision = job.change_revision = result.revision;
  }
  if (update.progress) {
    job.progress = std::move(*update.progress);
    job.progress_revision = result.revision;
  }
  return UpdateOutcome::kApplied;
}

}  // namespace dfamin
