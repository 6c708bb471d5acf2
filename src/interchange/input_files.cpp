#include "interchange/input_files.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <array>
#include <set>

#include "automaton/file_extension.h"
#include "automaton/part.h"
#include "automaton/part_stream.h"
#include "interchange/csv_parser.h"
#include "interchange/job_symbol_table.h"
#include "interchange/sidecar_search.h"
#include "interchange/text_format.h"
#include "shardfile/shard_file.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;

struct ForeignFormat {
  std::string_view magic;
  std::string_view description;
};

constexpr ForeignFormat kForeignFormats[] = {
    {"\xD6\xFD\xB2\x7E", "an OpenFst binary; convert it to AT&T text with fstprint"},
    {"HFST\0"sv, "an HFST binary; convert it to AT&T text with hfst-fst2txt"},
    {"##foma-net", "a foma binary; convert it to AT&T text with foma's command \"write att\""},
    {"PK\3\4", "a zip archive or a spreadsheet; extract it, or save it as CSV"},
    {"\xD0\xCF\x11\xE0", "a spreadsheet; save it as CSV"},
    {"PAR1", "Parquet; export it as CSV"},
    {"BZh", "compressed with bzip2; decompress it, or use gzip or zstd"},
    {"\xFD"
     "7zXZ",
     "compressed with xz; decompress it, or use gzip or zstd"},
    {"\x04\x22\x4D\x18", "compressed with LZ4; decompress it, or use gzip or zstd"},
};

/// Returns the first bytes of the uncompressed content.
std::string read_prefix(const std::string& path) {
  return PartStream(InputFile(path)).take_text(kPartHeaderSize);
}

bool has_part_magic(std::string_view prefix) {
  return prefix.starts_with("DFATABLE") || prefix.starts_with("DFAEDGES") || prefix.starts_with("DFASMALL");
}

bool has_binary_magic(std::string_view prefix) {
  return has_part_magic(prefix) || prefix.starts_with(kShardMagic);
}

std::string_view get_format_name(InputFormat format) {
  constexpr std::array kNames = {"a part", "a shard file", "AT&T text", "an edge list"};
  return kNames.at(static_cast<std::size_t>(format));
}

bool is_text(std::string_view prefix) {
  return prefix.starts_with("\xFF\xFE") || prefix.starts_with("\xFE\xFF") ||
         prefix.find('\0') == std::string_view::npos;
}

void reject_foreign_format(const std::string& path, std::string_view prefix) {
  for (const auto& [magic, description] : kForeignFormats) {
    if (prefix.starts_with(magic)) throw InvalidInputError(fmt::format("{}: file is {}", path, description));
  }
}

bool is_hidden(const fs::path& path) { return path.filename().string().starts_with('.'); }

/// Whether `path` has the name of a file or directory that is known to hold none of the input.
bool is_marker(const fs::path& path) {
  static constexpr std::array kPatterns = {
      // Hadoop and Spark.
      "_SUCCESS", "_started_*", "_committed_*", ".*.crc",
      // File managers, editors and version control.
      ".DS_Store", "._*", "Thumbs.db", "desktop.ini", ".#*", "~$*", ".~lock.*#", ".*.swp",
      ".ipynb_checkpoints", ".git*",
      // Files of this program.
      ".dfamin-*.tmp", ".dfamin-*.lock", "*.dfamin-siblings", "*.dfamin-siblings.*",
      // Notes and checksums.
      "README", "README.md", "README.txt", "MD5SUMS", "SHA*SUMS", "*.md5", "*.sha256"};
  return std::ranges::any_of(
      kPatterns, [&](const char* pattern) { return fnmatch(pattern, path.filename().c_str(), 0) == 0; });
}

bool has_input_extension(const std::string& path) {
  return find_part_format(path) || has_shard_extension(path) || is_edge_list(find_text_format(path)) ||
         parse_file_extension(path).format == ".att";
}

/// Throws unless `path`, an entry of an input directory, is a data file by its extension or its content.
void require_data_file(const std::string& path) {
  if (std::error_code ignored; fs::is_regular_file(path, ignored)) {
    if (has_input_extension(path)) return;
    const std::string prefix = read_prefix(path);
    if (has_binary_magic(prefix) || (is_text(prefix) && CsvParser::has_rows(path))) return;
    reject_foreign_format(path, prefix);
  }
  throw InvalidInputError(fmt::format(
      "{}: not a readable part, shard file, edge list or AT&T file; move it out of the input directory, or "
      "name the input files instead of their directory",
      path));
}

void erase_symbol_tables(std::vector<std::string>& paths) {
  std::set<std::string> table_paths;
  for (const std::string& path : paths) {
    if (path.ends_with(".syms") && is_job_symbol_table(path))
      table_paths.insert({path, get_marker_path(path)});
    std::ranges::move(list_candidate_paths(path, SidecarKind::kSymbolTable),
                      std::inserter(table_paths, table_paths.end()));
  }
  std::erase_if(paths, [&](const std::string& path) { return table_paths.contains(path); });
}

std::vector<std::string> list_directory_inputs(const std::string& directory) {
  std::vector<std::string> paths;
  try {
    for (fs::recursive_directory_iterator entry(directory, fs::directory_options::follow_directory_symlink),
         end;
         entry != end; ++entry) {
      if (entry->is_directory() && !is_hidden(entry->path())) continue;
      entry.disable_recursion_pending();
      if (!is_marker(entry->path())) paths.push_back(entry->path());
    }
  } catch (const fs::filesystem_error& error) {
    throw InvalidInputError(fmt::format("cannot list {}: {}", directory, error.code().message()));
  }
  std::ranges::sort(paths);
  return paths;
}

std::vector<std::string> list_data_files(const std::string& directory) {
  std::vector<std::string> paths = list_directory_inputs(directory);
  erase_symbol_tables(paths);
  // Beside parts or shard files, a hidden entry is taken to be one that is being written. Unlike a missing
  // edge file, a missing part or shard is always detected.
  const auto first_visible = std::ranges::find_if_not(paths, is_hidden);
  if (first_visible == paths.end()) {
    throw InvalidInputError(
        fmt::format("{}: directory has no .dfa, .dfz, .edges, .shard, .csv, .tsv or .att file", directory));
  }
  require_data_file(*first_visible);
  if (has_binary_magic(read_prefix(*first_visible))) std::erase_if(paths, is_hidden);
  std::ranges::for_each(paths, require_data_file);
  return paths;
}

}  // namespace

// The content decides where it can. An extension says whether text is meant, because a damaged part or any
// other file may happen to be valid AT&T text.
InputFormat detect_format(const std::string& path) {
  const std::string prefix = read_prefix(path);
  if (has_part_magic(prefix)) return InputFormat::kPart;
  if (prefix.starts_with(kShardMagic)) return InputFormat::kShard;
  reject_foreign_format(path, prefix);
  if (has_shard_extension(path)) return InputFormat::kShard;
  const std::optional format = find_text_format(path);
  if (format == TextFormat::kDot)
    throw InvalidInputError(fmt::format("{}: DOT is an output format only", path));
  if (is_edge_list(format)) return InputFormat::kEdgeList;
  // The empty language would hide the failure of the command before the pipe.
  if (path == kStandardStreamPath && prefix.empty()) throw InvalidInputError("standard input is empty");
  if (format || path == kStandardStreamPath)
    return CsvParser::has_header(path) ? InputFormat::kEdgeList : InputFormat::kAtt;
  if (!is_text(prefix) || std::string_view("DFATABLE").starts_with(prefix)) return InputFormat::kPart;
  if (CsvParser::has_header(path)) return InputFormat::kEdgeList;
  throw InvalidInputError(fmt::format("{}: file is text, not a part; rename it to .att or .csv", path));
}

InputFiles find_input_files(std::span<const std::string> paths) {
  InputFiles files;
  for (const std::string& path : paths) {
    std::error_code ignored;
    if (fs::is_directory(path, ignored)) {
      std::ranges::move(list_data_files(path), std::back_inserter(files.paths));
    } else if (paths.size() == 1 || !is_marker(path)) {  // A wildcard also matches markers and symbol tables.
      files.paths.push_back(path);
    }
  }
  erase_symbol_tables(files.paths);
  if (files.paths.empty()) throw InvalidInputError("no input file is given");
  files.format = detect_format(files.paths[0]);
  for (const std::string& path : std::span(files.paths).subspan(1)) {
    if (const InputFormat format = detect_format(path); format != files.format) {
      throw InvalidInputError(
          fmt::format("{} and {}: input mixes formats, which cannot be combined: {} and {}; name the files "
                      "of one automaton",
                      files.paths[0], path, get_format_name(files.format), get_format_name(format)));
    }
    if (files.format == InputFormat::kAtt) {
      throw InvalidInputError(
          fmt::format("{} and {}: an AT&T file must be the only input, and an edge list needs a header",
                      files.paths[0], path));
    }
  }
  return files;
}

}  // namespace dfamin
