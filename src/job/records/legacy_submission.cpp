#include "job/records/legacy_submission.h"

#include "job/records/job_table.h"

namespace dfamin {

void record_legacy_upload(EtcdClient& etcd, Job job, const std::string& symbol_hash) {
  write_refusal_keys(
      etcd, job, {make_put(JobKeys(job.name).legacy_upload, encode_record({{"symbol_hash", symbol_hash}}))});
}

void forget_legacy_upload(EtcdClient& etcd, const Job& job) {
  const JobKeys keys(job.name);
  if (job.legacy_symbol_hash)
    etcd.commit_transaction({{keys.compare_exists(job)}, {make_delete(keys.legacy_upload)}});
}

}  // namespace dfamin
