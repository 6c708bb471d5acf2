// The options --label-table and --byte-classes of upload and submit. Errors are InvalidInputError.
#pragma once

#include "cli/commands.h"
#include "client/api_client.h"
#include "client/job_tables.h"
#include "interchange/text_format.h"

namespace dfamin {

struct TablePaths {
  std::string label_table;   ///< Empty for none.
  std::string byte_classes;  ///< Likewise.

  bool is_empty() const { return label_table.empty() && byte_classes.empty(); }
};

void add_table_options(CLI::App& command, TablePaths& paths);

RuleTables read_rule_tables(const TablePaths& paths, std::uint32_t symbol_count, bool has_shards);

/// Requires that a label table of `tables` has each nonzero label of the states from `first_state` on.
void require_known_labels(const TablePaths& paths, const RuleTables& tables, StateNumber first_state,
                          std::span<const Label> labels);

/// For a submission without inputs: returns the hash of the names and tables that the job must have. The ID
/// of a created job identifies those that the command omits. If such a job has none yet, it gets the byte
/// classes.
std::string submit_job_tables(ApiClient& client, const std::string& name, const SubmitOptions& submission,
                              const TextOptions& text, const TablePaths& paths);

}  // namespace dfamin
