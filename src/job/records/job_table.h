// The etcd keys of jobs, and the transactions that read and change a job's record and progress.
// Reads are linearizable. Every function may throw UnavailableError.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "etcd/client/mirror_snapshot.h"
#include "job/records/job_record.h"

namespace dfamin {

inline constexpr const char* kRecordPrefix = "mirrored/job/";
inline constexpr const char* kProgressPrefix = "scrubbed/job/progress/";
/// Is rewritten with each write or deletion of a record, and with each tombstone.
inline constexpr const char* kLatestChangeKey = "mirrored/job-change";
/// Is rewritten with each write of parts or symbol names. The coordinator commits uploads on condition that
/// nobody else has, so it notices an adoption, and a commit of its own whose outcome was unknown.
inline constexpr const char* kLatestUploadKey = "job/latest-upload";
static_assert(std::string_view(kRecordPrefix).starts_with(kMirroredPrefix));
static_assert(std::string_view(kProgressPrefix).starts_with(kScrubbedPrefix));

inline constexpr const char* kFormerPlacementPrefix = "mirrored/storage/former-placement/";

inline Operation make_change_marker() { return make_put(kLatestChangeKey, encode_record({})); }
inline Operation make_upload_marker() { return make_put(kLatestUploadKey, encode_record({})); }

/// All keys of a job. Each write to them is conditional on the record, and they are deleted together, so a
/// later job of the same name inherits none.
struct JobKeys {
  /// Throws InvalidInputError for an invalid `name`.
  explicit JobKeys(const std::string& name);

  /// Keys are ordered by `end_state`, so the first key after a state is that of the part that may contain it.
  std::string get_part_key(std::uint64_t end_state) const;
  std::string get_receipt_prefix(StateNumber part_first_state) const;
  /// Holds until `job` is deleted.
  Compare compare_exists(const Job& job) const {
    return compare_create_revision(record, job.create_revision);
  }
  /// Holds until the record of `job` changes: for an uploading job, until it is sealed, cancelled or deleted.
  Compare compare_unchanged(const Job& job) const { return compare_mod_revision(record, job.revision); }
  /// Returns the operations that delete all of these keys.
  std::vector<Operation> make_deletions() const;
  /// Clears Job::has_unconfirmed_upload.
  Operation make_confirmation() const { return make_put(unconfirmed_prefix, encode_record({})); }
  Operation make_activity_update() const {
    return make_put(activity, encode_record({{"time", get_unix_time()}}));
  }

  std::string record;
  std::string progress;
  std::string activity;   ///< The Unix time of the latest upload request.
  std::string idle_time;  ///< See UploadExpiry.
  std::string hash_key;   ///< The RowHashKey of a job that a release before 0.5.0 created.
  std::string
      refusal_prefix;  ///< Of the next eight. They are not in the record, where a change would end the epoch.
  std::string refused_input;
  std::string ambiguous_digest;  ///< Exists if Job::has_digest_collision.
  std::string refused_tables;    ///< Exists after a refusal with DigestAmbiguity::kTables.
  std::string data_status;
  std::string refused_submission;
  std::string upload_error;
  std::string legacy_upload;  ///< See legacy_submission.h.
  /// Of the marks of release 0.4.0. They stay, because an adoption would undo their deletion. A key that
  /// equals this prefix overrides them.
  std::string unconfirmed_prefix;
  std::string ended_upload_prefix;  ///< Only release 0.4.0 wrote it.
  std::string symbol_hash;
  std::string symbol_content_prefix;  ///< By hash.
  std::string former_placement;       ///< See base/former_placement.h.
  std::string part_prefix;
  std::string receipt_prefix;
};

/// Returns a job without progress.
Job decode_job(const KeyValue& record_entry);

std::optional<Job> find_job(EtcdClient& etcd, const std::string& name);

/// Throws JobNotFoundError unless the job exists and `job_id` is 0 or its ID.
Job read_job(EtcdClient& etcd, const std::string& name, JobId job_id = 0);

/// Throws JobRefusedError if `job` has failed or was cancelled.
void require_not_abandoned(const Job& job);

/// In order of creation.
std::vector<Job> read_all_jobs(EtcdClient& etcd);

/// Applies `operations`, which write keys under JobKeys::refusal_prefix, unless `job` was deleted. Updates
/// its record and `upload_revision`.
void write_refusal_keys(EtcdClient& etcd, Job& job, std::vector<Operation> operations);

/// Stores the Readability that a status shows if it is not the last one shown, so that its revision rises.
void record_data_status(EtcdClient& etcd, Job& job, int data_status);

struct JobUpdate {
  std::optional<JobRecord> record;
  std::optional<ProgressRecord> progress;
  std::vector<Compare> conditions;    ///< Additional ones.
  std::vector<Operation> operations;  ///< Additional ones.
};

enum class UpdateOutcome : std::uint8_t {
  kApplied,
  /// The stored progress was newer than `job.progress`, and has replaced it. The caller may try again.
  kProgressChanged,
  /// The record has changed, so the epoch of `job` is over, or an additional condition failed.
  kFenced,
};

/// The only way to change an existing job. Applies `update` to etcd and to `job` if both stored records are
/// still those of `job`. A delayed transaction can therefore never overwrite a later one.
UpdateOutcome update_job(EtcdClient& etcd, Job& job, JobUpdate update);

}  // namespace dfamin
