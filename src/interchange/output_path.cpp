#include "interchange/output_path.h"

#include <fmt/core.h>

#include <set>

#include "automaton/file_extension.h"
#include "automaton/part.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/symbolic_links.h"
#include "interchange/csv.h"
#include "interchange/csv_parser.h"
#include "interchange/symbol_table.h"
#include "shardfile/shard_file.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

bool is_foreign_format(const std::string& extension) {
  static const std::set<std::string> kExtensions = {
      // Automata.
      ".anml", ".aut", ".ba", ".far", ".foma", ".fomabin", ".fsa", ".fsm", ".fst", ".hfst", ".hfstol", ".hoa",
      ".jff", ".mata", ".mnrl", ".nfa", ".ofst", ".ol", ".sym", ".syms", ".tmb", ".vtf", ".wfst",
      // Graphs, documents and images.
      ".gexf", ".gif", ".gml", ".graphml", ".htm", ".html", ".jpeg", ".jpg", ".md", ".mmd", ".pdf", ".png",
      ".ps", ".svg", ".tex", ".text",
      // Tables and records.
      ".arrow", ".avro", ".db", ".feather", ".h5", ".hdf5", ".json", ".jsonl", ".mat", ".mtx", ".ndjson",
      ".npy", ".npz", ".ods", ".orc", ".parquet", ".pb", ".pickle", ".pkl", ".psv", ".sql", ".sqlite", ".tab",
      ".toml", ".xls", ".xlsx", ".xml", ".yaml", ".yml",
      // Archives and source code.
      ".rar", ".tar", ".tgz", ".c", ".cpp", ".h", ".py"};
  return kExtensions.contains(extension);
}

void validate_state_map_extension(const std::string& path) {
  const auto [format, compression] = parse_file_extension(path);
  if (is_foreign_format(format) || find_text_format(path) || find_part_format(path) ||
      has_shard_extension(path) || !compression.empty()) {
    throw InvalidInputError(
        fmt::format("{}: a state map is raw integers, not {}{}; use an extension such as .map", path, format,
                    compression));
  }
}

void validate_table_extension(const std::string& path, std::string_view name) {
  const auto [format, compression] = parse_file_extension(path);
  if (path == kStandardStreamPath || (format == ".csv" && (compression.empty() || compression == ".zst")))
    return;
  throw InvalidInputError(fmt::format("{}: {} must have the extension .csv or .csv.zst", path, name));
}

/// Returns what `path` has instead of the labels of states, if it is another table that dfamin reads.
std::optional<std::string_view> find_other_table(const std::string& path) try {
  if (!fs::is_regular_file(path)) return std::nullopt;
  if (CsvParser::has_header(path))
    return CsvParser(InputFile(path)).is_label_file() ? std::nullopt : std::optional("edge list");
  if (CsvParser::has_header(path, CsvKind::kLabelTable)) return "label table";
  if (CsvParser::has_header(path, CsvKind::kByteClasses)) return "table of byte classes";
  return std::nullopt;
} catch (const InvalidInputError&) {
  return std::nullopt;
}

void reject_other_table(const std::string& label_path) {
  if (const std::optional table = find_other_table(label_path))
    throw InvalidInputError(
        fmt::format("{}: the labels of the output would replace this {}", label_path, *table));
}

}  // namespace

std::optional<TextFormat> select_output_format(const std::string& path, const TextOptions& options) {
  if (is_standard_output(path)) {
    const bool is_att =
        options.has_att_input || options.dialect != AttDialect::kPortable || !options.symbol_names.empty();
    return is_att ? std::optional(TextFormat::kAtt) : std::nullopt;
  }
  const auto [format, compression] = parse_file_extension(path);
  if (is_foreign_format(format) || has_shard_extension(path) ||
      (!compression.empty() && (compression != ".zst" || format == ".dfz"))) {
    throw InvalidInputError(
        fmt::format("{}: cannot write {}{} files, expected .dfz, or with an optional .zst one of .dfa, "
                    ".edges, .att, .txt, .csv, .tsv, .dot and .gv",
                    path, format, compression));
  }
  return find_text_format(path);
}

void validate_output_paths(const OutputPaths& paths, const TextOptions& options,
                           std::span<const std::string> input_files) {
  const std::optional format = select_output_format(paths.output, options);
  const auto is_input = [&](const std::string& file) {
    return std::ranges::any_of(input_files,
                               [&](const std::string& input) { return is_same_file(file, input); });
  };
  std::set<fs::path> resolved_paths;
  const auto add_file = [&](const std::string& file, LinkPolicy link_policy, bool replaces_input) {
    if (!resolved_paths.insert(AtomicFile(file, kDefaultFileMode, link_policy).get_path()).second)
      throw InvalidInputError(fmt::format("{}: two outputs name the same file", file));
    if (replaces_input) throw InvalidInputError(fmt::format("{}: an output would replace this input", file));
  };
  const std::vector<fs::path> output_paths = follow_output_links(paths.output);
  // An input file that remained would combine with the new ones into another automaton.
  const bool is_in_place =
      is_input(paths.output) && std::ranges::all_of(input_files, [&](const std::string& input) {
        return is_same_file(input, paths.output) ||
               std::ranges::any_of(output_paths, [&](const fs::path& path) {
                 return is_edge_list(format) && is_same_file(input, get_label_path(path));
               });
      });
  add_file(paths.output, LinkPolicy::kFollow,
           options.is_protected(paths.output) || (is_input(paths.output) && !is_in_place));
  if (is_edge_list(format)) {
    const bool replaces_labels = std::ranges::any_of(output_paths, [&](const fs::path& path) {
      return is_input(get_label_path(path)) || options.is_protected(get_label_path(path));
    });
    add_file(get_label_path(output_paths.back()), LinkPolicy::kReplace, replaces_labels && !is_in_place);
    for (const fs::path& path : output_paths) reject_other_table(get_label_path(path));
  }
  if (format != TextFormat::kDot && output_paths.back() != kStandardStreamPath) {
    const std::string table = get_symbol_table_path(output_paths.back());
    add_file(table, LinkPolicy::kReplace, is_input(table) || is_same_file(table, options.lossy_table_path));
  }
  for (const std::string& file : {paths.state_map, paths.report, paths.label_table, paths.byte_classes}) {
    if (!file.empty()) add_file(file, LinkPolicy::kFollow, is_input(file) || options.is_protected(file));
  }
  validate_state_map_extension(paths.state_map);
  if (!paths.label_table.empty()) validate_table_extension(paths.label_table, "a label table");
  if (!paths.byte_classes.empty()) validate_table_extension(paths.byte_classes, "a table of byte classes");
  if (!paths.byte_classes.empty() && is_standard_output(paths.output) &&
      !is_numbered_without_table(options.symbol_names, options.dialect)) {
    throw InvalidInputError(
        fmt::format("{}: standard output has no symbol table, so its reader would number the symbols unlike "
                    "these byte classes; write the automaton to a file",
                    paths.byte_classes));
  }
  if (!paths.report.empty() && fs::path(paths.report).extension() != ".json")
    throw InvalidInputError(fmt::format("{}: a report must have the extension .json", paths.report));
}

}  // namespace dfamin
