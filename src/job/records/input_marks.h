// The records of the inputs and the commands that a job has refused. See api/input_check.h.
// Each write is conditional on the job.
#pragma once

#include "job/records/job_record.h"

namespace dfamin {

/// `is_digest_ambiguous` is as in Job, and is never reset.
void write_refusal(EtcdClient& etcd, Job job, const Refusal& refusal, bool is_digest_ambiguous = false);

/// Implements JobService::record_refusal.
void record_reported_refusal(EtcdClient& etcd, const std::string& name, JobId job_id, const Refusal& refusal);

/// For a sealed job whose input a submission has identified. Clears `refused_submission` and
/// `has_unconfirmed_upload`, also in etcd.
void confirm_input(EtcdClient& etcd, Job& job);

}  // namespace dfamin
