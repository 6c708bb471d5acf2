// The options --label-table and --byte-classes. Errors are InvalidInputError.
#pragma once

#include "base/file_group.h"
#include "cli/commands.h"
#include "interchange/input.h"
#include "interchange/output_path.h"

namespace dfamin {

struct TablePaths {
  std::string label_table;   ///< Empty for none.
  std::string byte_classes;  ///< Likewise.

  bool is_empty() const { return label_table.empty() && byte_classes.empty(); }
};

/// `purpose` ends the description of each option.
void add_table_options(CLI::App& command, TablePaths& paths, const std::string& purpose,
                       const std::string& prefix = "--");

/// Adds the input options for a .dfz output, and `--output-label-table` and `--output-byte-classes`.
void add_table_conversion_options(CLI::App& command, TablePaths& tables, OutputPaths& paths);

/// Reads the tables of `paths` for an input of `symbol_count` symbols. Shard files take no label table.
RuleTables read_rule_tables(const TablePaths& paths, std::uint32_t symbol_count, bool has_shards);

/// Returns the tables that are part of `input`, and those of `paths`. Refuses byte classes if the numbering
/// of the symbols is ambiguous.
RuleTables read_input_tables(const Input& input, const TablePaths& paths);

/// Throws unless one table of byte classes, the file `path`, can number the symbols of both inputs.
void require_common_numbering(const Input& left, const Input& right, const std::string& path,
                              AttDialect dialect);

/// Validates `paths`, attaches the tables to `text`, and returns the files that `paths` has for them. Warns
/// of a table that no file keeps.
DerivedFiles prepare_output_tables(const Input& input, const TablePaths& tables, const OutputPaths& paths,
                                   TextOptions& text);

/// Throws InvalidInputError if a scanner of the .dfz output would take bytes for symbols that have names.
void require_byte_classes(const std::string& output_path, const TextOptions& text);

/// Requires that a label table of `tables` has each nonzero label of the states from `first_state` on.
void require_known_labels(const TablePaths& paths, const RuleTables& tables, StateNumber first_state,
                          std::span<const Label> labels);

}  // namespace dfamin
