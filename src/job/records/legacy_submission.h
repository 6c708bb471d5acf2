// Lets a client of release 0.4.0 submit a whole input. Its final request is the same as that of `submit JOB`,
// which identifies no input. But each of its commands begins by looking up the job's ID, so the submission is
// that of a whole input if the job has received one since the last lookup.
#pragma once

#include "job/records/job_record.h"

namespace dfamin {

/// Sets Job::legacy_symbol_hash in etcd, after one request of such a client has finished all parts.
void record_legacy_upload(EtcdClient& etcd, Job job, const std::string& symbol_hash);

/// Undoes that, for a lookup.
void forget_legacy_upload(EtcdClient& etcd, const Job& job);

}  // namespace dfamin
