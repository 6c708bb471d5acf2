// The symbol names of jobs. They are in a segment that lasts as long as the job's result, and etcd has its
// location under their hash. Releases before 0.5.0 stored the names themselves there.
#pragma once

#include "job/records/job_table.h"

namespace dfamin {

/// Throws InvalidInputError for malformed `symbols`.
void validate_job_symbols(const JobSymbols& symbols);

/// Returns when the segment is durable.
SegmentRef write_symbol_segment(SegmentStore& store, const JobSymbols& symbols);

/// Records `segment` as that of the names with `hash`.
Operation make_symbol_content_update(const JobKeys& keys, const std::string& hash, const SegmentRef& segment);

/// How a job has got its names. The defaults are for those that a release before 0.6.0 recorded.
struct SymbolOrigin {
  bool is_whole_input = true;         ///< They came with all its states.
  bool is_of_current_client = false;  ///< See FinishOptions::is_current_client.
  bool may_be_refused = false;        ///< They may have come with a submission that was then refused.
};

/// Gives the job the names with `hash`.
Operation make_symbol_hash_update(const JobKeys& keys, const std::string& hash, const SymbolOrigin& origin);
std::string decode_symbol_hash(const KeyValue& entry);

/// Has no flag set if `job` has no names.
SymbolOrigin read_symbol_origin(EtcdClient& etcd, const Job& job);

/// Whether names with `hash` were stored for `job`, which need not have got them.
bool has_stored_symbols(EtcdClient& etcd, const Job& job, const std::string& hash);

/// Throws InvalidInputError unless names with `hash` were stored for `job`.
void require_stored_symbols(EtcdClient& etcd, const Job& job, const std::string& hash);

/// Returns the names of `job`, which comes from find_job. `store` is that of the job.
JobSymbols read_job_symbols(EtcdClient& etcd, SegmentStore& store, const Job& job);

/// Returns the segment of the job's names, which has the size 0 if there is none.
SegmentRef read_symbol_segment(EtcdClient& etcd, const std::string& name);
/// Likewise for the names with `hash`, which the job need not have got.
SegmentRef read_symbol_segment(EtcdClient& etcd, const std::string& name, const std::string& hash);

}  // namespace dfamin
