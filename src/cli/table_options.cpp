#include "cli/table_options.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <set>

#include "automaton/byte_mapping.h"
#include "interchange/line_reader.h"
#include "interchange/rule_tables.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

void warn_of_unmapped_symbols(const std::string& path, const ByteClasses& classes,
                              std::uint32_t symbol_count) {
  std::set symbols(classes.begin(), classes.end());
  symbols.erase(std::nullopt);
  if (symbols.size() == symbol_count) return;
  spdlog::warn("{}: {} of the {} symbols have no byte; the table may be that of another automaton", path,
               symbol_count - symbols.size(), symbol_count);
}

/// Symbols without names have those that AT&T text gives them.
SymbolNames get_decoded_names(const Input& input, AttDialect dialect) {
  if (input.symbol_names.empty()) return make_numeral_names(input.get_symbol_count());
  return decode_symbol_names(input.symbol_names, dialect);
}

}  // namespace

RuleTables read_rule_tables(const TablePaths& paths, std::uint32_t symbol_count, bool has_shards) {
  if (has_shards && !paths.label_table.empty())
    throw InvalidInputError(
        fmt::format("{}: shard files have their own rule IDs; omit --label-table", paths.label_table));
  RuleTables tables;
  if (!paths.label_table.empty()) tables.label_table = read_label_table(paths.label_table);
  if (!paths.byte_classes.empty()) tables.byte_classes = read_byte_classes(paths.byte_classes, symbol_count);
  return tables;
}

void add_table_options(CLI::App& command, TablePaths& paths, const std::string& purpose,
                       const std::string& prefix) {
  command.add_option(prefix + "label-table", paths.label_table, "CSV of label,rule_id " + purpose)
      ->type_name("FILE");
  command.add_option(prefix + "byte-classes", paths.byte_classes, "CSV of byte,symbol " + purpose)
      ->type_name("FILE");
}

void add_table_conversion_options(CLI::App& command, TablePaths& tables, OutputPaths& paths) {
  add_table_options(command, tables, "to store in a .dfz output");
  command
      .add_option("--output-label-table", paths.label_table,
                  "CSV to receive the rule IDs of shard or .dfz files")
      ->type_name("FILE");
  command
      .add_option("--output-byte-classes", paths.byte_classes,
                  "CSV to receive the byte classes of .dfz files")
      ->type_name("FILE");
}

RuleTables read_input_tables(const Input& input, const TablePaths& paths) {
  if (input.renumbered_symbol && !paths.byte_classes.empty()) {
    throw InvalidInputError(fmt::format(
        "{0}: byte classes are ambiguous, because {1} lacks symbols of the table beside it, and so gives "
        "symbol "
        "{2} another number; if {0} has the numbers of that table, add --symbol-table {3}, and otherwise "
        "remove the table",
        paths.byte_classes, input.files[0], quote_text(*input.renumbered_symbol),
        get_symbol_table_path(input.files[0])));
  }
  RuleTables tables =
      read_rule_tables(paths, input.get_symbol_count(), input.shards || !input.shard_files.empty());
  if (tables.byte_classes && !input.is_att())
    warn_of_unmapped_symbols(paths.byte_classes, *tables.byte_classes, input.get_symbol_count());
  if (input.shards) tables.label_table = input.shards->label_table;
  if (!input.mapped) return tables;
  const auto& [label_table, byte_classes] = input.mapped->get_tables();
  if (label_table && tables.label_table)
    throw InvalidInputError(
        fmt::format("{}: file has its own label table; omit {}", input.files[0], paths.label_table));
  if (byte_classes && tables.byte_classes && byte_classes != tables.byte_classes)
    throw InvalidInputError(
        fmt::format("{}: file has its own byte classes; omit {}", input.files[0], paths.byte_classes));
  if (label_table) tables.label_table = label_table;
  if (byte_classes) tables.byte_classes = byte_classes;
  return tables;
}

void require_common_numbering(const Input& left, const Input& right, const std::string& path,
                              AttDialect dialect) {
  const auto reject_table = [&](const std::string& reason) {
    throw InvalidInputError(fmt::format(
        "{}: one table of byte classes cannot fit both automata, because {}; give each its own, with "
        "--old-byte-classes and --new-byte-classes, or number both by one --symbol-table",
        path, reason));
  };
  const SymbolNames left_names = get_decoded_names(left, dialect);
  const SymbolNames right_names = get_decoded_names(right, dialect);
  const auto [left_name, right_name] = std::ranges::mismatch(left_names, right_names);
  if (left_name != left_names.end() && right_name != right_names.end()) {
    const auto describe_name = [](const Input& input, const std::string& name) {
      return fmt::format("{} in {}", input.symbol_names.empty() ? "unnamed" : quote_text(name),
                         input.files[0]);
    };
    reject_table(fmt::format("symbol {} is {} and {}", left_name - left_names.begin(),
                             describe_name(left, *left_name), describe_name(right, *right_name)));
  }
  // AT&T text ends its alphabet with the last symbol that has an arc.
  const Input& smaller = left_names.size() < right_names.size() ? left : right;
  if (left_names.size() != right_names.size() && !smaller.is_att() && smaller.symbol_names.empty())
    reject_table(fmt::format("they have {} and {} symbols", left_names.size(), right_names.size()));
}

DerivedFiles prepare_output_tables(const Input& input, const TablePaths& tables, const OutputPaths& paths,
                                   TextOptions& text) {
  for (const std::string& path : {tables.label_table, tables.byte_classes}) {
    if (!path.empty() && path != kStandardStreamPath) text.protected_files.emplace_back(path);
  }
  validate_output_paths(paths, text, input.files);
  const bool is_compact = has_compact_extension(paths.output);
  if (!is_compact && !tables.is_empty())
    throw InvalidInputError(
        fmt::format("{}: only a .dfz output stores --label-table and --byte-classes", paths.output));
  RuleTables rules = read_input_tables(input, tables);
  DerivedFiles files;
  if (!paths.label_table.empty()) {
    if (!rules.label_table) {
      throw InvalidInputError(
          fmt::format("{}: input has no rule IDs for --output-label-table, expected shard or .dfz files",
                      input.files[0]));
    }
    files.label_table = write_label_table(paths.label_table, *rules.label_table);
  } else if (!is_compact && rules.label_table && !rules.label_table->get_labels().empty()) {
    spdlog::warn(
        "{}: the output has labels instead of the rule IDs of the input; to keep those, name it .dfz or add "
        "--output-label-table FILE",
        paths.output);
  }
  if (!paths.byte_classes.empty()) {
    if (!rules.byte_classes) {
      throw InvalidInputError(
          fmt::format("{}: input has no byte classes for --output-byte-classes", input.files[0]));
    }
    files.byte_classes = write_byte_classes(paths.byte_classes, *rules.byte_classes);
  } else if (!is_compact && rules.byte_classes) {
    spdlog::warn(
        "{}: the output lacks the byte classes of the input; to keep those, name it .dfz or add "
        "--output-byte-classes FILE",
        paths.output);
  }
  text.attachments.tables = std::move(rules);
  require_byte_classes(paths.output, text);
  return files;
}

void require_byte_classes(const std::string& output_path, const TextOptions& text) {
  const auto& [label_table, byte_classes] = text.attachments.tables;
  const Alphabet alphabet{.has_names = !text.symbol_names.empty(), .is_from_att = text.has_att_input};
  if (!has_compact_extension(output_path) || !label_table || (!alphabet.has_names && !alphabet.is_from_att))
    return;
  select_byte_classes(
      byte_classes, alphabet, output_path,
      "a .dfz file with rule IDs needs --byte-classes; for a job without those, download a .dfa "
      "file, and convert it with that option");
}

void require_known_labels(const TablePaths& paths, const RuleTables& tables, StateNumber first_state,
                          std::span<const Label> labels) {
  if (!tables.label_table) return;
  for (std::size_t row = 0; row < labels.size(); ++row) {
    if (labels[row] == 0 || !tables.label_table->find_rules(labels[row]).empty()) continue;
    throw InvalidInputError(fmt::format("{}: label table lacks label {} of state {}", paths.label_table,
                                        labels[row], first_state + row));
  }
}

}  // namespace dfamin
