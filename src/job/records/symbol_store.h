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

/// Gives the job the names with `hash`. `is_whole_input` says that they come with all its states.
Operation make_symbol_hash_update(const JobKeys& keys, const std::string& hash, bool is_whole_input);
std::string decode_symbol_hash(const KeyValue& entry);

/// Returns `is_whole_input` of the job's names. True if a release before 0.6.0 recorded them.
bool has_symbols_of_whole_input(EtcdClient& etcd, const Job& job);

/// Whether names with `hash` were stored for `job`, which need not have got them.
bool has_stored_symbols(EtcdClient& etcd, const Job& job, const std::string& hash);

/// Throws InvalidInputError unless names with `hash` were stored for `job`.
void require_stored_symbols(EtcdClient& etcd, const Job& job, const std::string& hash);

/// Returns the names of `job`, which comes from find_job. `store` is that of the job.
JobSymbols read_job_symbols(EtcdClient& etcd, SegmentStore& store, const Job& job);

/// Returns the segment of the job's names, which has the size 0 if there is none.
SegmentRef read_symbol_segment(EtcdClient& etcd, const std::string& name);

}  // namespace dfamin
