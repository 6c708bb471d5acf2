#include "interchange/att_sidecar.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/file.h"
#include "base/numbers.h"
#include "base/symbolic_links.h"
#include "interchange/job_symbol_table.h"
#include "interchange/line_reader.h"
#include "interchange/sidecar_search.h"
#include "interchange/sidecar_tables.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

TextOptions read_sidecar_table(const std::string& path, AttDialect dialect) {
  std::vector<TextOptions> tables;
  for (const std::string& table_path : find_sidecars(path, SidecarKind::kSymbolTable)) {
    tables.push_back(read_symbol_table(table_path, dialect));
    if (tables.back().symbol_names != tables[0].symbol_names)
      throw InvalidInputError("its symbol tables differ");
    tables[0].symbol_aliases.merge(SymbolAliases(tables.back().symbol_aliases));
  }
  return tables.empty() ? TextOptions{} : tables[0];
}

/// Returns the tables that belong to `path`, or all that may if that is ambiguous.
std::vector<std::string> list_possible_tables(const std::string& path) try {
  return find_sidecars(path, SidecarKind::kSymbolTable);
} catch (const InvalidInputError&) {
  std::vector<std::string> table_paths;
  for (const std::filesystem::path& name : follow_links(path)) {
    std::ranges::copy_if(list_candidate_paths(name, SidecarKind::kSymbolTable),
                         std::back_inserter(table_paths), has_directory_entry);
  }
  return table_paths;
}

/// Throws if a line of a table, in any syntax, has the number 0 and one of `names`.
void reject_possible_epsilon(const std::string& path, const SymbolNames& names, std::string_view reason) {
  const std::set<std::string> used_names(names.begin(), names.end());
  for (const std::string& table_path : list_possible_tables(path)) {
    for (LineReader reader{InputFile(table_path)}; reader.read_line();) {
      std::vector<std::string> words =
          absl::StrSplit(std::string(reader.get_line()), absl::ByAnyChar(" \t,;=\""), absl::SkipEmpty());
      const auto zero = std::ranges::find(words, 0.0, parse_number<double>);
      if (zero == words.end()) continue;
      words.erase(zero);
      for (const std::string& word : words) {
        if (!used_names.contains(word)) continue;
        reader.reject_line(fmt::format("symbol {} of {} may be epsilon, and the table is unusable: {}",
                                       quote_text(word), path, reason));
      }
    }
  }
}

/// Whether the table has only numerals, or is the one that a writer of `names` creates.
bool is_replaceable(const std::string& table_path, const SymbolNames& names, AttDialect dialect) try {
  const TextOptions table = read_symbol_table(table_path, dialect);
  if (!table.lossy_table_path.empty()) return false;
  return table.symbol_names == make_numeral_names(table.symbol_names.size()) ||
         (table.symbol_names == names &&
          read_file(table_path).starts_with(format_symbol_table(names, AttDialect::kPortable)));
} catch (const InvalidInputError&) {
  return false;
}

}  // namespace

AttAcceptor read_att_with_sidecar(const std::string& path, const TextOptions& options) {
  TextOptions table;
  std::string table_error;
  try {
    if (options.symbol_names.empty()) table = read_sidecar_table(path, options.dialect);
  } catch (const InvalidInputError& error) {
    if (has_placeholder(path)) throw;
    table_error = error.what();
    spdlog::warn("{} is read without a symbol table: {}", path, table_error);
  }
  AttAcceptor acceptor = read_att(path, options, table);
  if (!table_error.empty() && !acceptor.symbol_names.empty())
    reject_possible_epsilon(path, acceptor.symbol_names, table_error);
  return acceptor;
}

std::vector<InputFile> list_protected_tables(const std::string& path, const SymbolNames& names,
                                             AttDialect dialect) {
  std::vector<InputFile> tables;
  for (const std::string& table_path : list_possible_tables(path)) {
    if (std::error_code ignored; std::filesystem::is_regular_file(table_path, ignored) &&
                                 !is_job_symbol_table(table_path) &&
                                 !is_replaceable(table_path, names, dialect))
      tables.emplace_back(table_path);
  }
  return tables;
}

}  // namespace dfamin
