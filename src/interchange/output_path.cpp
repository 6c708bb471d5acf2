#include "interchange/output_path.h"

#include <fmt/core.h>

#include <set>

#include "automaton/file_extension.h"
#include "automaton/part.h"
#include "base/errors.h"
#include "base/file.h"
#include "interchange/csv.h"
#include "interchange/symbol_table.h"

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
  if (is_foreign_format(format) || find_text_format(path) || find_part_format(path) || !compression.empty()) {
    throw InvalidInputError(
        fmt::format("{}: a state map is raw 32-bit integers, not {}{}; use an extension such as .map", path,
                    format, compression));
  }
}

bool is_same_file(const std::string& first, const std::string& second) {
  std::error_code ignored;
  return first != kStandardStreamPath && second != kStandardStreamPath &&
         fs::equivalent(first, second, ignored);
}

}  // namespace

std::optional<TextFormat> select_output_format(const std::string& path, const TextOptions& options) {
  if (path == kStandardStreamPath) {
    const bool is_att =
        options.has_att_input || options.dialect != AttDialect::kPortable || !options.symbol_names.empty();
    return is_att ? std::optional(TextFormat::kAtt) : std::nullopt;
  }
  const auto [format, compression] = parse_file_extension(path);
  if (is_foreign_format(format) || (!compression.empty() && compression != ".zst")) {
    throw InvalidInputError(
        fmt::format("{}: cannot write {}{} files, expected .dfa, .edges, .att, .txt, .csv, .tsv, .dot or "
                    ".gv, and .zst for "
                    "compression",
                    path, format, compression));
  }
  return find_text_format(path);
}

void validate_output_paths(const OutputPaths& paths, const TextOptions& options,
                           std::span<const std::string> input_files) {
  const std::optional format = select_output_format(paths.output, options);
  std::vector files{paths.output};
  if (is_edge_list(format)) files.push_back(get_label_path(paths.output));
  if (format != TextFormat::kDot && paths.output != kStandardStreamPath)
    files.push_back(get_symbol_table_path(paths.output));
  if (!paths.state_map.empty()) files.push_back(paths.state_map);
  if (!paths.report.empty()) files.push_back(paths.report);

  const auto is_input = [&](const std::string& file) {
    return std::ranges::any_of(input_files,
                               [&](const std::string& input) { return is_same_file(file, input); });
  };
  const bool is_in_place = is_input(paths.output);
  std::set<fs::path> resolved_paths;
  for (const std::string& file : files) {
    if (!resolved_paths.insert(AtomicFile(file).get_path()).second) {
      throw InvalidInputError(fmt::format("{}: two outputs name the same file", file));
    }
    if (((!is_in_place || file == paths.state_map) && is_input(file)) ||
        is_same_file(file, options.lossy_table_path)) {
      throw InvalidInputError(fmt::format("{}: an output would replace this input", file));
    }
  }
  validate_state_map_extension(paths.state_map);
  if (!paths.report.empty() && fs::path(paths.report).extension() != ".json")
    throw InvalidInputError(fmt::format("{}: a report must have the extension .json", paths.report));
}

}  // namespace dfamin
