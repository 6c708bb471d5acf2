// Which symbol table belongs to which automaton file (docs/interchange.md). Errors are InvalidInputError.
//
// The *siblings* of a file have its name, apart from the extension of gzip or zstd. A table of a sibling that
// does not exist is an *orphan*, which compressing or decompressing in place leaves behind.
#pragma once

#include "base/file_group.h"
#include "interchange/text_format.h"

namespace dfamin {

/// Returns `path`, and then its siblings.
std::vector<std::string> list_sibling_paths(const std::string& path);

/// Whether `sibling` may have been compressed or decompressed onto `path` since `own_companion` was written.
bool may_come_from_sibling(const std::string& path, const std::string& own_companion,
                           const std::string& sibling);

/// Returns the paths that a table of `automaton_path` or of a sibling can have.
std::vector<std::string> list_candidate_tables(const std::string& automaton_path);

/// Returns the tables of `automaton_path` and of the targets of its link: their own, or else the orphans.
std::vector<std::string> find_symbol_tables(const std::string& automaton_path);

/// Returns the changes after which exactly `names` are found for an output. `output_paths` is the result of
/// follow_output_links. A sibling that would lose its table gets a copy at once.
std::vector<CompanionFile> prepare_symbol_tables(std::span<const std::filesystem::path> output_paths,
                                                 const SymbolNames& names, const TextOptions& options);

}  // namespace dfamin
