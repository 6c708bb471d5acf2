// ./JOB.syms, the local copy of a job's symbol names. A hidden marker beside it has the hash of what was
// written, which tells it from a table that a user wrote or edited.
#pragma once

#include "interchange/text_format.h"

namespace dfamin {

std::filesystem::path get_marker_path(const std::filesystem::path& table_path);
bool is_job_symbol_table(const std::string& table_path);

/// Makes ./JOB.syms have `names`, or removes it if there are none. Changes no table of a user or of an
/// automaton file. Returns whether the file then has `names`.
bool save_job_symbol_table(const std::string& job_name, const SymbolNames& names, const TextOptions& options);

}  // namespace dfamin
