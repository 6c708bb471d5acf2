// The records of the inputs and the commands that a job has refused. See api/input_check.h.
// Each write is conditional on the job.
#pragma once

#include "job/records/job_record.h"

namespace dfamin {

/// What a refused input may share with the job's own. It is never reset.
enum class DigestAmbiguity : std::uint8_t {
  kNone,
  kTables,     ///< The digest, because only the symbol names or tables differ.
  kCollision,  ///< The digest, although the rows differ, and so perhaps the full digest.
};

void write_refusal(EtcdClient& etcd, Job job, const Refusal& refusal,
                   DigestAmbiguity ambiguity = DigestAmbiguity::kNone);

/// For a refused submission that has named `symbol_hash`. A client before 0.6.0 adds its names and tables
/// first, just as for an upload. So if they are of such a client, this sets SymbolOrigin::may_be_refused.
void mark_refused_symbols(EtcdClient& etcd, Job& job, const std::string& symbol_hash);

/// Implements JobService::record_refusal.
void record_reported_refusal(EtcdClient& etcd, const std::string& name, JobId job_id, const Refusal& refusal);

/// For a sealed job whose input a submission has identified. Clears `refused_submission` and
/// `has_unconfirmed_upload`, also in etcd.
void confirm_input(EtcdClient& etcd, Job& job);

}  // namespace dfamin
