// A job stores its label table and its byte classes with its symbol names, under one hash. So the rules that
// make the names part of its identity apply to all three.
#pragma once

#include <functional>

#include "api/upload_types.h"
#include "automaton/rule_tables.h"

namespace dfamin {

struct JobTables {
  JobSymbols names;  ///< As from encode_job_symbols.
  RuleTables rules;
  /// AT&T text without names numbered the symbols. Is stored only with a table, and is not part of the hash.
  bool has_att_numbers = false;
};

/// Returns the hash of encode_job_tables, for tables of any size. Needs only the hash of the names.
std::string hash_job_tables(const JobTables& tables);

/// Returns `tables.names` if there is no other table. Throws InvalidInputError if the tables are too large.
JobSymbols encode_job_tables(const JobTables& tables);

/// Throws CorruptDataError.
JobTables decode_job_tables(const JobSymbols& symbols);

/// Passes the labels of the label table to `visit` in ascending order, and returns false if there is no such
/// table. Needs memory only for the compressed bytes, and does not check the hash. Throws CorruptDataError.
bool visit_job_labels(const JobSymbols& symbols, const std::function<void(Label)>& visit);

/// Throws CorruptDataError unless the tables have their hash. Needs memory only for the compressed bytes.
void verify_job_tables(const JobSymbols& symbols);

}  // namespace dfamin
