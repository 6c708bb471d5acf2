// The symbol names and tables of the job commands. Errors are InvalidInputError.
#pragma once

#include "api/input_check.h"
#include "api/job_tables.h"
#include "cli/table_options.h"
#include "client/download.h"

namespace dfamin {

/// Returns what an upload of `input` stores with the job.
JobTables read_job_tables(const Input& input, const TextOptions& text, const TablePaths& paths);

/// Returns the hash of read_job_tables, for names and tables of any size.
std::string hash_input_tables(const Input& input, const TextOptions& text, const TablePaths& paths);

/// Throws unless `job` and its cluster can store and compare `tables` of an upload, which has `names`.
void require_supported_tables(const std::string& name, const PartCheckResult& job, const JobTables& tables,
                              const SymbolNames& names, AttDialect dialect);

/// For a submission whose `input` has names or tables. A cluster before release 0.6.0 gives them to `job`
/// before it checks the submission. Throws if that check may fail, and a later submission may omit them.
void require_revocable_tables(ApiClient& client, const std::string& name, const PartCheckResult& job,
                              const ExpectedInput& expected, const Input& input);

/// Returns the tables that earlier uploads have given to `job`, or none if it is sealed or they are
/// unreadable.
RuleTables fetch_uploaded_rules(ApiClient& client, const std::string& name, const PartCheckResult& job);

/// For a submission without inputs: returns the hash of the names and tables that `job` must have. A full
/// digest, or the ID of a created job, identifies those that the command omits. If such a job has none, this
/// stores the byte classes, for its seal to adopt.
std::string identify_job_tables(ApiClient& client, const std::string& name, const PartCheckResult& job,
                                const ExpectedInput& expected, const TextOptions& text,
                                const TablePaths& paths);

/// Returns the options that give the output of a download the job's symbol names and tables. Warns of a table
/// that no file of `paths` keeps.
TextOptions apply_job_tables(ApiClient& client, const JobResult& result, const ExpectedInput& expected,
                             const OutputPaths& paths, TextOptions text);

}  // namespace dfamin
