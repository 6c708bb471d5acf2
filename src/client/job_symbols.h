// Converts between symbol names and the form in which a job stores them.
#pragma once

#include "api/upload_types.h"
#include "interchange/text_format.h"

namespace dfamin {

/// Does not depend on the spelling of escapes.
std::string hash_symbol_names(SymbolNames names, bool has_escapes = true);

/// Throws InvalidInputError if `names` are too long.
JobSymbols encode_job_symbols(const SymbolNames& names, AttDialect dialect);

/// Returns the names for an output in `dialect`. Throws CorruptDataError.
SymbolNames decode_job_symbols(const JobSymbols& symbols, AttDialect dialect);

/// Returns whether `table_names`, of a symbol table, are the names of `symbols`. A table cannot tell the
/// literal names of foma from escapes, so their hashes may differ.
bool has_table_names(const JobSymbols& symbols, const SymbolNames& table_names, AttDialect dialect);

}  // namespace dfamin
