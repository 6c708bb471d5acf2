// The symbol table beside an AT&T file. Errors are InvalidInputError.
#pragma once

#include "interchange/att.h"

namespace dfamin {

/// Calls read_att with the table beside `path`, unless `options` has one. AT&T text is valid without a table,
/// so an unusable one is an error only if it may make a symbol epsilon, or if its writer was interrupted.
AttAcceptor read_att_with_sidecar(const std::string& path, const TextOptions& options);

/// Returns the tables beside `path` that an output must not replace, whether they were used or not. `names`
/// are those that were read from `path`.
std::vector<InputFile> list_protected_tables(const std::string& path, const SymbolNames& names,
                                             AttDialect dialect);

}  // namespace dfamin
