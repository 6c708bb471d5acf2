#include "interchange/symbol_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "base/numbers.h"
#include "interchange/line_reader.h"

namespace dfamin {
namespace {

struct TableEntry {
  std::string name;
  std::uint64_t number = 0;
};

TableEntry parse_table_entry(LineReader& reader) {
  LineReader::Fields fields = reader.split_at_whitespace();
  if (fields.size() != 2) fields = reader.split_at_tabs();  // The name has spaces.
  if (fields.size() != 2) reader.reject_line("expected a symbol name and a number");
  const std::string_view text = trim_spaces(fields[1]);
  const std::optional number = parse_number<std::uint64_t>(text.substr(text.starts_with('+') ? 1 : 0));
  if (!number)
    reader.reject_line(fmt::format("symbol number is {}, expected an integer from 0", quote_text(text)));
  return {std::string(fields[0]), *number};
}

std::vector<TableEntry> read_table_entries(const InputFile& file) {
  std::vector<TableEntry> entries;
  for (LineReader reader(file); reader.read_line();) entries.push_back(parse_table_entry(reader));
  return entries;
}

/// The epsilon of SFST and of Carmel is an ordinary token elsewhere.
bool is_short_epsilon_name(std::string_view name) { return name == "<>" || name == "*e*" || name == "*E*"; }

/// Returns the names before those of labels, or nothing if the table `path` lacks one of the labels.
std::optional<SymbolNames> remove_known_labels(const std::string& path, const SymbolNames& names) {
  const auto first_label =
      std::ranges::find_if(names, [](const std::string& name) { return name.starts_with(kLabelNamePrefix); });
  std::set<std::string> missing_labels(first_label, names.end());
  missing_labels.erase(std::string(kAlphabetMarker));
  for (const TableEntry& entry : read_table_entries(InputFile(path))) missing_labels.erase(entry.name);
  return missing_labels.empty() ? std::optional(SymbolNames(names.begin(), first_label)) : std::nullopt;
}

/// Orders the names that no table numbers.
std::pair<std::size_t, std::string_view> get_sort_key(const std::string& name) { return {name.size(), name}; }

}  // namespace

bool is_reserved_epsilon_name(std::string_view name) {
  return name == "@0@" || absl::AsciiStrToLower(std::string(name)) == "@_epsilon_symbol_@";
}

bool is_epsilon_name(std::string_view name) {
  const std::string lower_case_name = absl::AsciiStrToLower(std::string(name));
  return lower_case_name == "<eps>" || lower_case_name == "<epsilon>" || is_short_epsilon_name(name) ||
         is_reserved_epsilon_name(name);
}

bool may_be_epsilon_name(std::string_view name) {
  static const std::set<std::string> kWords = {"ε", "ϵ", "𝜀", "𝜖", "eps", "epsilon", "varepsilon"};
  std::string word = absl::AsciiStrToLower(std::string(name));
  std::erase_if(word, [](char byte) {
    return std::string_view("<>[](){}@*_$\\\"'").find(byte) != std::string_view::npos;
  });
  return kWords.contains(word);
}

bool is_matched_by_wildcard(std::string_view name) {
  const bool is_flag_diacritic = name.size() > 4 && name.starts_with('@') && name.ends_with('@') &&
                                 name[2] == '.' &&
                                 std::string_view("CDENPRU").find(name[1]) != std::string_view::npos;
  return !is_wildcard_name(name) && !name.starts_with(kUnusedNamePrefix) && !is_flag_diacritic;
}

std::string decode_symbol_name(std::string_view name, AttDialect dialect) {
  const char* colon = dialect == AttDialect::kHfst || dialect == AttDialect::kPortable ? ":" : "@_COLON_@";
  return absl::StrReplaceAll(std::string(name),
                             {{"@_SPACE_@", " "}, {"@_TAB_@", "\t"}, {"@_COLON_@", colon}});
}

SymbolNames decode_symbol_names(SymbolNames names, AttDialect dialect) {
  for (std::string& name : names) name = decode_symbol_name(name, dialect);
  return names;
}

std::string encode_symbol_name(std::string_view name, AttDialect dialect) {
  // Without a dialect, a name with spaces came from foma, and goes back to it.
  const bool keeps_spaces = dialect == AttDialect::kFoma ||
                            (dialect == AttDialect::kPortable && (name == " " || trim_spaces(name) == name));
  return absl::StrReplaceAll(std::string(name), {{" ", keeps_spaces ? " " : "@_SPACE_@"}, {"\t", "@_TAB_@"}});
}

void validate_spellings(const std::string& path, const SymbolNames& names, AttDialect dialect) {
  for (const std::string& name : names) {
    if (is_reserved_epsilon_name(name) && !starts_on_first_line(dialect)) {
      throw InvalidInputError(fmt::format(
          "{}: symbol {} would be epsilon in foma and HFST; use --att-dialect openfst", path, name));
    }
    if (dialect == AttDialect::kFoma && name.find('\t') != std::string::npos) {
      throw InvalidInputError(
          fmt::format("{}: symbol {} has a tab, which foma cannot read", path, quote_text(name)));
    }
  }
}

void validate_table_names(const std::string& path, const SymbolNames& names, AttDialect dialect) {
  for (const std::string& name : names) {
    if (dialect != AttDialect::kFoma || decode_symbol_name(name, dialect) == name) continue;
    throw InvalidInputError(
        fmt::format("{}: symbol {} is literal in foma, but an escape in a symbol table; write AT&T text, or "
                    "use --att-dialect hfst if it is an escape",
                    path, quote_text(name)));
  }
}

std::string format_label_name(Label label) { return fmt::format("{}{}>", kLabelNamePrefix, label); }

std::optional<Label> parse_label_name(std::string_view name) {
  if (!name.starts_with(kLabelNamePrefix) || !name.ends_with('>')) return std::nullopt;
  return parse_number<Label>({name.begin() + kLabelNamePrefix.size(), name.end() - 1});
}

std::string make_unused_name(std::uint64_t number, const std::set<std::string>& used_names) {
  std::string name = fmt::format("{}{}>", kUnusedNamePrefix, number);
  while (used_names.contains(name)) name += '_';
  return name;
}

SymbolNames make_numeral_names(std::uint32_t symbol_count) {
  SymbolNames names;
  while (names.size() < symbol_count) names.push_back(std::to_string(names.size() + 1));
  return names;
}

TextOptions read_symbol_table(const std::string& path, AttDialect dialect) {
  TextOptions options{.dialect = dialect, .protected_files = {InputFile(path)}};
  std::map<std::uint64_t, std::string> names;
  std::set<std::string> seen_names;
  bool is_lossy = false;
  std::vector<TableEntry> entries = read_table_entries(options.protected_files[0]);
  const bool has_zero = std::ranges::count(entries, 0U, &TableEntry::number) > 0;
  for (auto& [name, number] : entries) {
    options.has_alphabet_marker |= name == kAlphabetMarker;
    if (name.starts_with(kLabelNamePrefix)) continue;
    // A table has the escapes that OpenFst needs, also for a dialect that has none.
    if (dialect == AttDialect::kFoma) name = decode_symbol_name(name, dialect);
    // As in OpenFst, a name keeps its first number, and a number prints as its first name.
    if (!seen_names.insert(decode_symbol_name(name, dialect)).second) continue;
    // A table without 0 may be a list that a script has numbered from 1, epsilon included.
    if (number == 0 || (!has_zero && is_epsilon_name(name) && !is_short_epsilon_name(name))) {
      options.symbol_aliases[name] = "";
      options.symbol_aliases[decode_symbol_name(name, dialect)] = "";
      is_lossy |= number != 0 || name != "<eps>";
    } else if (!names.try_emplace(number, name).second) {
      options.symbol_aliases[name] = names[number];
      is_lossy = true;
    }
  }
  if (seen_names.empty()) throw InvalidInputError(fmt::format("{}: symbol table is empty", path));
  const bool is_sparse = !names.empty() && names.rbegin()->first > kMaxSymbolCount;
  for (auto& [number, name] : names) {
    while (!is_sparse && options.symbol_names.size() + 1 < number) {
      options.symbol_names.push_back(make_unused_name(options.symbol_names.size() + 1, seen_names));
      options.has_unnamed_gaps = true;
    }
    options.symbol_names.push_back(std::move(name));
  }
  if (is_lossy || is_sparse) options.lossy_table_path = path;
  return options;
}

void validate_name_count(const SymbolNames& names, const Shape& shape, std::string_view table) {
  if (!names.empty() && names.size() != shape.symbol_count) {
    throw InvalidInputError(fmt::format("{} has {} symbols, but the automaton has symbol_count {}", table,
                                        names.size(), shape.symbol_count));
  }
}

std::string format_symbol_table(const SymbolNames& names, AttDialect dialect) {
  std::string table = "<eps>";
  while (std::ranges::count(names, table) > 0) table += '_';
  table += "\t0\n";
  std::size_t number = 0;
  for (const std::string& name : names) {
    table += fmt::format(
        "{}\t{}\n", encode_symbol_name(name, dialect == AttDialect::kFoma ? AttDialect::kPortable : dialect),
        ++number);
  }
  return table;
}

bool has_symbol_names(const std::string& path, const SymbolNames& names, AttDialect dialect) {
  const std::optional symbol_names = remove_known_labels(path, names);
  return symbol_names && decode_symbol_names(*symbol_names, dialect) ==
                             decode_symbol_names(read_symbol_table(path, dialect).symbol_names, dialect);
}

bool is_numbered_without_table(const SymbolNames& names, AttDialect dialect) {
  if (!starts_at_state_zero(dialect) && std::ranges::all_of(names, is_numeral))
    return names == make_numeral_names(names.size());
  return std::ranges::is_sorted(decode_symbol_names(names, dialect), {}, get_sort_key) &&
         std::ranges::none_of(names,
                              [](const std::string& name) { return name.starts_with(kUnusedNamePrefix); });
}

bool covers_symbol_names(const std::string& path, const SymbolNames& names, AttDialect dialect) {
  const std::optional symbol_names = remove_known_labels(path, names);
  if (!symbol_names) return false;
  const SymbolNames required = decode_symbol_names(*symbol_names, dialect);
  SymbolNames available = decode_symbol_names(read_symbol_table(path, dialect).symbol_names, dialect);
  // A reader takes another order from a table that has no other names.
  const auto is_gap = [](const std::string& name) { return name.starts_with(kUnusedNamePrefix); };
  std::erase_if(available, is_gap);
  if (available.size() > required.size()) std::ranges::sort(available, {}, get_sort_key);
  return std::ranges::is_sorted(required, {}, get_sort_key) &&
         std::ranges::is_sorted(available, {}, get_sort_key) &&
         std::ranges::includes(available, required, {}, get_sort_key, get_sort_key);
}

void write_symbol_table(const std::string& automaton_path, const SymbolNames& names, AttDialect dialect) {
  write_file_atomically(get_symbol_table_path(automaton_path), format_symbol_table(names, dialect));
}

}  // namespace dfamin
