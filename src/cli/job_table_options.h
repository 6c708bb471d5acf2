// The symbol names and tables of the job commands. Errors are InvalidInputError.
#pragma once

#include "cli/table_options.h"
#include "client/api_client.h"
#include "client/job_tables.h"

namespace dfamin {

/// For a submission without inputs: returns the hash of the names and tables that the job must have. The ID
/// of a created job identifies those that the command omits. If such a job has none yet, it gets the byte
/// classes.
std::string submit_job_tables(ApiClient& client, const std::string& name, const SubmitOptions& submission,
                              const TextOptions& text, const TablePaths& paths);

}  // namespace dfamin
