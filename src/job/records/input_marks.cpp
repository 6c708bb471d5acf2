#include "job/records/input_marks.h"

#include "job/records/job_lifecycle.h"
#include "job/records/symbol_store.h"

namespace dfamin {

void write_refusal(EtcdClient& etcd, Job job, const Refusal& refusal, DigestAmbiguity ambiguity) {
  const JobKeys keys(job.name);
  const bool is_sealed_submission = refusal.is_submission && job.record.state != JobState::kUploading;
  const std::string& reason_key = is_sealed_submission ? keys.refused_submission : keys.upload_error;
  const std::string value = encode_record({{"reason", truncate_message(refusal.reason)}});
  std::vector operations{make_put(refusal.is_different_input ? keys.refused_input : reason_key, value)};
  if (ambiguity == DigestAmbiguity::kTables) operations.push_back(make_put(keys.refused_tables, value));
  if (ambiguity == DigestAmbiguity::kCollision) operations.push_back(make_put(keys.ambiguous_digest, value));
  write_refusal_keys(etcd, job, std::move(operations));
}

void mark_refused_symbols(EtcdClient& etcd, Job& job, const std::string& symbol_hash) {
  if (job.record.state != JobState::kUploading || symbol_hash.empty() || symbol_hash != job.symbol_hash)
    return;
  SymbolOrigin origin = read_symbol_origin(etcd, job);
  if (origin.is_of_current_client || std::exchange(origin.may_be_refused, true)) return;
  write_refusal_keys(etcd, job, {make_symbol_hash_update(JobKeys(job.name), symbol_hash, origin)});
}

void record_reported_refusal(EtcdClient& etcd, const std::string& name, JobId job_id,
                             const Refusal& refusal) {
  if (const std::optional<Job> job = find_job(etcd, name)) {
    if (job->id == job_id) write_refusal(etcd, *job, refusal);
  } else if (job_id == 0 && refusal.is_submission && !refusal.is_different_input) {
    const Job created = create_job(etcd, name, generate_job_id(), make_new_record(), /*replaced_job_id=*/0);
    write_refusal(etcd, created, refusal);
  }
}

void confirm_input(EtcdClient& etcd, Job& job) {
  if (job.refused_submission.empty() && !job.has_unconfirmed_upload) return;
  job.refused_submission.clear();
  const JobKeys keys(job.name);
  // Unlike a deletion, an empty reason raises the revision of the status.
  std::vector operations{make_put(keys.refused_submission, encode_record({{"reason", ""}}))};
  if (std::exchange(job.has_unconfirmed_upload, false)) operations.push_back(keys.make_confirmation());
  write_refusal_keys(etcd, job, std::move(operations));
}

}  // namespace dfamin
