#include "interchange/input.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/machine.h"
#include "base/symbolic_links.h"
#include "interchange/att_sidecar.h"
#include "interchange/csv.h"
#include "interchange/input_files.h"
#include "interchange/line_reader.h"
#include "interchange/sidecar_search.h"
#include "interchange/start_state.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

void warn_of_unused_tables(const std::string& path) {
  for (const std::string& table_path :
       list_candidate_paths(follow_links(path).back(), SidecarKind::kSymbolTable)) {
    if (!has_directory_entry(table_path)) continue;
    spdlog::warn(
        "{0}: {1} is not used, because it belongs to another file; for its names, add --symbol-table {1}",
        path, table_path);
  }
}

/// Takes the names of `input` from the symbol tables that were written beside its files.
void read_sidecar_names(Input& input, AttDialect dialect) {
  std::string first_table_path;
  for (const std::string& path : input.files) {
    const std::vector<std::string> table_paths = find_sidecars(path, SidecarKind::kSymbolTable);
    if (table_paths.empty() && path != kStandardStreamPath) warn_of_unused_tables(path);
    for (const std::string& table_path : table_paths) {
      TextOptions table = read_symbol_table(table_path, dialect);
      validate_name_count(table.symbol_names, {.symbol_count = input.get_symbol_count()}, table_path);
      if (first_table_path.empty()) {
        first_table_path = table_path;
        input.symbol_names = std::move(table.symbol_names);
      } else if (input.symbol_names != table.symbol_names) {
        throw InvalidInputError(
            fmt::format("{}: symbol names differ from those in {}; remove the outdated table", table_path,
                        first_table_path));
      }
      input.protected_files.push_back(table.protected_files[0]);
    }
  }
}

/// Returns the decoded names of each table beside `path`, or nothing if those are invalid or ambiguous.
std::map<std::string, SymbolNames> read_usable_tables(const std::string& path, AttDialect dialect) try {
  std::map<std::string, SymbolNames> tables;
  for (const std::string& table_path : find_sidecars(path, SidecarKind::kSymbolTable))
    tables[table_path] = decode_symbol_names(read_symbol_table(table_path, dialect).symbol_names, dialect);
  return tables;
} catch (const InvalidInputError&) {
  return {};
}

/// The names of `input` come from an option, which may rename the symbols of its files, but not exchange
/// them.
void reject_moved_names(const Input& input, AttDialect dialect) {
  const SymbolNames names = decode_symbol_names(input.symbol_names, dialect);
  for (const std::string& path : input.files) {
    for (const auto& [table_path, stored_names] : read_usable_tables(path, dialect)) {
      for (std::size_t symbol = 0; symbol < stored_names.size(); ++symbol) {
        if (symbol < names.size() && names[symbol] == stored_names[symbol]) continue;
        const auto name = std::ranges::find(names, stored_names[symbol]);
        if (name == names.end()) continue;
        throw InvalidInputError(
            fmt::format("{}: {} is symbol {} of {}, but --symbol-table makes it symbol {}; omit the option, "
                        "or remove this "
                        "table if it is outdated",
                        table_path, quote_text(*name), symbol, path, name - names.begin()));
      }
    }
  }
}

Part make_memory_part(const std::string& path, Automaton automaton) {
  if (!has_reachable_match(automaton)) {
    spdlog::warn("{}: start state {} reaches no match, which is the empty language", path,
                 automaton.shape.start_state);
  }
  return {.path = path,
          .shape = automaton.shape,
          .range = {0, automaton.shape.state_count},
          .rows = std::make_shared<DenseRows>(std::move(automaton.rows))};
}

void read_edge_lists(Input& input) {
  std::vector<std::string> paths = input.files;
  for (const std::string& label_path : find_label_files(input.files)) {
    input.protected_files.emplace_back(label_path);
    paths.push_back(label_path);
  }
  input.parts = {make_memory_part(paths[0], read_csv(paths))};
}

void read_shards(Input& input, unsigned thread_count) {
  auto [automaton, mapping] =
      group_shards(open_shards(input.files), {thread_count, get_available_memory_bytes()});
  input.parts = {make_memory_part(input.files[0], std::move(automaton))};
  input.shards = std::make_shared<const ShardMapping>(std::move(mapping));
}

/// Groups shard files if it has a `thread_count`.
Input open_files(std::span<const std::string> paths, const TextOptions& options,
                 std::optional<unsigned> thread_count) {
  const auto [format, files] = find_input_files(paths);
  const std::vector<InputFile> versions(files.begin(), files.end());
  Input input{
      .symbol_names = options.symbol_names, .files = files, .protected_files = options.protected_files};
  if (format == InputFormat::kAtt) {
    AttAcceptor acceptor = read_att_with_sidecar(files[0], options);
    std::ranges::move(list_protected_tables(files[0], acceptor.symbol_names, options.dialect),
                      std::back_inserter(input.protected_files));
    input.parts = {make_memory_part(files[0], std::move(acceptor.automaton))};
    input.symbol_names = std::move(acceptor.symbol_names);
    input.file_state_count = acceptor.file_state_count;
    input.renumbered_symbol = std::move(acceptor.renumbered_symbol);
  } else if (format == InputFormat::kPart) {
    input.parts = open_parts(files);
    if (compact::are_compact_files(input.parts))
      input.mapped = std::make_shared<compact::MappedAutomaton>(input.parts);
  } else if (format == InputFormat::kShard && thread_count) {
    read_shards(input, *thread_count);
  } else if (format == InputFormat::kShard) {
    input.shard_files = open_shards(files);
  } else {
    read_edge_lists(input);
    // Unlike a missing part, a missing edge file can leave a valid automaton.
    if (find_input_files(paths).paths != files)
      throw InvalidInputError(fmt::format("{}: the list of input files changed while it was read", paths[0]));
  }
  if (!input.is_att()) {
    validate_name_count(input.symbol_names, {.symbol_count = input.get_symbol_count()});
    if (input.symbol_names.empty()) {
      read_sidecar_names(input, options.dialect);
    } else {
      reject_moved_names(input, options.dialect);
    }
  }
  // Files that were read one after the other belong together only if all still exist.
  for (const InputFile& file : versions) file.require_unchanged();
  for (const InputFile& file : input.protected_files) file.require_unchanged();
  return input;
}

}  // namespace

Input open_input(std::span<const std::string> paths, const TextOptions& options) {
  return open_files(paths, options, std::nullopt);
}

Input open_local_input(std::span<const std::string> paths, const TextOptions& options,
                       unsigned thread_count) {
  return open_files(paths, options, thread_count);
}

}  // namespace dfamin
