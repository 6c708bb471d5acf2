// The records of inputs that a job has refused or never compared. See api/input_check.h.
// Each write is conditional on one job ID.
#pragma once

#include "job/records/job_record.h"

namespace dfamin {

/// Implements JobService::record_refusal. `is_digest_ambiguous` is as in Job, and is never reset.
void write_refusal(EtcdClient& etcd, const std::string& name, JobId job_id, const Refusal& refusal,
                   bool is_digest_ambiguous = false);

/// Sets `job.refused_submission`, also in etcd.
void write_refused_submission(EtcdClient& etcd, Job& job, const std::string& reason);

/// Adds or renews an unconfirmed upload and returns true, unless that upload has ended, or the same paths or
/// the whole input were confirmed after `revision`.
bool write_unconfirmed_upload(EtcdClient& etcd, const Job& job, UploadScope scope, Revision revision);

/// Completes `job.unconfirmed_uploads` for the functions below. With an `upload_id`, reads only that one.
void read_unconfirmed_uploads(EtcdClient& etcd, Job& job, std::optional<std::uint64_t> upload_id);

/// Ends the upload `upload_id`, and removes the unconfirmed uploads that it repeats, or that `equal_runs` and
/// the other uploads which have ended since cover. `equal_runs` were compared or added.
void confirm_uploads(EtcdClient& etcd, const Job& job, std::uint64_t upload_id, std::uint64_t path_hash,
                     std::span<const PartRange> equal_runs);

/// Returns whether any unconfirmed upload may have other symbol names than `job`. No digest covers names, so
/// none overrides that upload.
bool may_have_unconfirmed_names(EtcdClient& etcd, const Job& job);

}  // namespace dfamin
