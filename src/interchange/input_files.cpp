#include "interchange/input_files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <set>

#include "automaton/file_extension.h"
#include "automaton/part.h"
#include "automaton/part_stream.h"
#include "base/serialization.h"
#include "interchange/csv_parser.h"
#include "interchange/symbol_table.h"
#include "interchange/text_format.h"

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
  PartStream stream(path);
  const StreamSlice slice = stream.take_slice(kPartHeaderSize);
  Bytes scratch;
  return std::string(view_as_text(slice.read_elements<std::byte>(0, slice.get_size(), scratch)));
}

bool has_part_magic(std::string_view prefix) {
  return prefix.starts_with("DFATABLE") || prefix.starts_with("DFAEDGES");
}

bool is_text(std::string_view prefix) {
  return prefix.starts_with("\xFF\xFE") || prefix.starts_with("\xFE\xFF") ||
         prefix.find('\0') == std::string_view::npos;
}

/// The content decides where it can. An extension says whether text is meant, because a damaged part or any
/// other file may happen to be valid AT&T text.
InputFormat detect_format(const std::string& path) {
  const std::string prefix = read_prefix(path);
  if (has_part_magic(prefix)) return InputFormat::kPart;
  for (const auto& [magic, description] : kForeignFormats) {
    if (prefix.starts_with(magic)) throw InvalidInputError(fmt::format("{}: file is {}", path, description));
  }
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

/// Hadoop and Spark write _SUCCESS. Editors and macOS write files that begin with the other prefixes.
bool is_marker(const fs::path& path) {
  const std::string name = path.filename();
  return name == "_SUCCESS" || name.starts_with("._") || name.starts_with(".#") || name.starts_with("~$");
}

bool is_data_file(const fs::directory_entry& entry) {
  const fs::path& path = entry.path();
  if (is_marker(path)) return false;
  // A hidden part is taken to be incomplete. Unlike the absence of text, its absence is always detected.
  if (path.filename().string().starts_with('.')) return is_edge_list(find_text_format(path));
  const std::string extension = parse_file_extension(path).format;
  if (find_part_format(path) || is_edge_list(find_text_format(path)) || extension == ".att") return true;
  if (!entry.is_regular_file() || extension == ".syms" || access(path.c_str(), R_OK) != 0) return false;
  const std::string prefix = read_prefix(path);
  return has_part_magic(prefix) || (is_text(prefix) && CsvParser::has_rows(path));
}

std::vector<std::string> list_data_files(const std::string& directory) {
  std::vector<std::string> paths;
  try {
    for (fs::recursive_directory_iterator entry(directory, fs::directory_options::follow_directory_symlink),
         end;
         entry != end; ++entry) {
      if (!entry->is_directory()) {
        if (is_data_file(*entry)) paths.push_back(entry->path());
      } else if (entry->path().filename().string().starts_with('.')) {
        entry.disable_recursion_pending();
      }
    }
  } catch (const fs::filesystem_error& error) {
    throw InvalidInputError(fmt::format("cannot list {}: {}", directory, error.code().message()));
  }
  if (paths.empty()) {
    throw InvalidInputError(
        fmt::format("{}: directory has no .dfa, .edges, .csv, .tsv or .att file", directory));
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace

InputFiles find_input_files(std::span<const std::string> paths) {
  // A wildcard on the command line also matches symbol tables and markers.
  std::set<std::string> table_paths;
  for (const std::string& path : paths) table_paths.insert(get_symbol_table_path(path));
  InputFiles files;
  for (const std::string& path : paths) {
    std::error_code ignored;
    if (fs::is_directory(path, ignored)) {
      std::ranges::move(list_data_files(path), std::back_inserter(files.paths));
    } else if (!table_paths.contains(path) && (paths.size() == 1 || !is_marker(path))) {
      files.paths.push_back(path);
    }
  }
  if (files.paths.empty()) throw InvalidInputError("no input file is given");
  files.format = detect_format(files.paths[0]);
  for (const std::string& path : std::span(files.paths).subspan(1)) {
    if (detect_format(path) != files.format) {
      throw InvalidInputError(fmt::format(
          "{} and {}: input mixes formats, which cannot be combined; name the files of one automaton",
          files.paths[0], path));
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
