#include "interchange/input.h"

#include <fmt/core.h>

#include "interchange/att.h"
#include "interchange/csv.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

/// Returns the CSV and TSV files in `path` if it is a directory with some and without binary parts.
/// Otherwise returns `path` itself.
std::vector<std::string> expand_directory(const std::string& path) {
  std::vector<std::string> files;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(path, ignored)) {
    if (entry.path().filename().string().starts_with('.')) continue;
    if (find_part_format(entry.path())) return {path};
    if (is_edge_list(find_text_format(entry.path()))) files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files.empty() ? std::vector{path} : files;
}

Part make_memory_part(const std::string& path, Automaton automaton) {
  return {.path = path,
          .shape = automaton.shape,
          .range = {0, automaton.shape.state_count},
          .rows = std::make_shared<const DenseRows>(std::move(automaton.rows))};
}

}  // namespace

Input open_input(std::span<const std::string> paths, const TextOptions& options) {
  std::vector<std::string> files;
  for (const std::string& path : paths) std::ranges::move(expand_directory(path), std::back_inserter(files));
  const std::optional first_format = files.empty() ? std::nullopt : find_text_format(files[0]);
  for (const std::string& file : files) {
    const std::optional format = find_text_format(file);
    if (format == TextFormat::kDot)
      throw InvalidInputError(fmt::format("{}: DOT is an output format only", file));
    if (format == TextFormat::kAtt && files.size() > 1) {
      throw InvalidInputError(fmt::format("{}: an AT&T file must be the only input", file));
    }
    if (is_edge_list(format) != is_edge_list(first_format)) {
      throw InvalidInputError(fmt::format("{} and {}: the formats cannot be combined", files[0], file));
    }
  }
  if (first_format == TextFormat::kAtt) {
    AttAcceptor acceptor = read_att(files[0], options);
    return {{make_memory_part(files[0], std::move(acceptor.automaton))},
            std::move(acceptor.symbol_names),
            acceptor.file_state_count};
  }
  Input input{first_format ? std::vector{make_memory_part(files[0], read_csv(files))} : open_parts(files),
              options.symbol_names};
  validate_name_count(options.symbol_names, input.parts[0].shape);
  return input;
}

}  // namespace dfamin
