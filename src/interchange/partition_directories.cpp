#include "interchange/partition_directories.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <map>
#include <regex>
#include <set>

#include "base/numbers.h"
#include "base/symbolic_links.h"
#include "interchange/csv_parser.h"
#include "interchange/start_state.h"

namespace dfamin {
namespace {

/// The number of files that have each component in their path.
using ComponentCounts = std::map<std::string, std::size_t>;

/// Returns the directories, and the file name without extensions, of `file` and of the targets of its link.
std::set<std::string> list_components(const InputFile& file) {
  std::set<std::string> components;
  for (const std::filesystem::path& path : follow_links(file.path)) {
    for (const std::filesystem::path& directory : path.parent_path()) components.insert(directory);
    const std::string name = path.filename();
    components.insert(name.substr(0, name.find('.')));
  }
  return components;
}

ComponentCounts count_components(std::span<const InputFile> files) {
  ComponentCounts counts;
  for (const InputFile& file : files) {
    for (const std::string& component : list_components(file)) ++counts[component];
  }
  return counts;
}

/// Whether the column `name` says only where or when a row was written.
bool is_storage_column(const std::string& name) {
  static const std::regex kPattern(
      R"((\w+_)?(shard|part|partition|bucket|chunk|batch|split|file|worker|task|run|job|version|date|dt|year|)"
      R"(month|day|hour)(_?(id|index|number))?)",
      std::regex::icase);
  return std::regex_match(name, kPattern);
}

/// Whether `value` begins with a year, and is no state.
bool is_date(const std::string& value, StateId state_count) {
  static const std::regex kPattern(R"((19|20)\d\d([-_T\d].*)?)");
  return std::regex_match(value, kPattern) &&
         parse_number<std::uint64_t>(value).value_or(state_count) >= state_count;
}

bool has_one_row(const InputFile& file) {
  CsvParser parser(file);
  return parser.parse_row() && !parser.parse_row();
}

/// `all_counts` is that of the `file_count` files of both kinds.
void validate_files(std::span<const InputFile> files, const ComponentCounts& all_counts,
                    std::size_t file_count, StateId state_count) {
  const ComponentCounts counts = count_components(files);
  for (const InputFile& file : files) {
    const CsvParser parser(file);
    const bool lacks_start = parser.is_label_file() && !parser.has_column(&CsvRow::start);
    for (const std::string& component : list_components(file)) {
      const auto [name, value] =
          std::pair<std::string, std::string>(absl::StrSplit(component, absl::MaxSplits('=', 1)));
      const bool is_partition = !name.empty() && name != component;
      const bool divides_rows = counts.at(component) < files.size();
      // Arrow names a directory by the value alone.
      const std::string& flag = is_partition ? value : component;
      const bool is_true = parse_boolean(flag).value_or(Boolean{}).value ||
                           (component == "1" && file.path.find("1/") != std::string::npos);
      const bool marks_start =
          lacks_start && divides_rows && (is_true || is_start_name(flag)) && has_one_row(file);
      if (!marks_start) {
        if (!is_partition || parser.has_column_name(name) || is_date(value, state_count)) continue;
        // A constant column of the labels may be the number of the start state.
        const bool may_change_result =
            divides_rows || (lacks_start && (all_counts.at(component) < file_count || is_start_name(name)));
        if (!may_change_result || is_storage_column(name)) continue;
      }
      throw InvalidInputError(fmt::format(
          "{}: {} is in the directory name {}, expected it in the file; export without partitionBy, "
          "or rename the directory if it is no part of the automaton",
          file.path, is_partition ? "column " + quote_text(name) : "the start column",
          quote_text(component)));
    }
  }
}

}  // namespace

void validate_partitions(std::span<const InputFile> edge_files, std::span<const InputFile> label_files,
                         StateId state_count) {
  ComponentCounts all_counts = count_components(edge_files);
  for (const auto& [component, count] : count_components(label_files)) all_counts[component] += count;
  for (const std::span files : {edge_files, label_files})
    validate_files(files, all_counts, edge_files.size() + label_files.size(), state_count);
}

}  // namespace dfamin
