#include "interchange/symbol_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <set>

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

}  // namespace

bool is_epsilon_name(std::string_view name) {
  // Of foma, HFST, OpenFst, Pynini, SFST and Carmel.
  static const std::set<std::string> kNames = {"@0@", "@_epsilon_symbol_@", "<eps>", "<epsilon>", "<>",
                                               "*e*"};
  return kNames.contains(absl::AsciiStrToLower(std::string(name)));
}

bool may_be_epsilon_name(std::string_view name) {
  static const std::set<std::string> kNames = {"ε",     "ϵ",         "eps", "epsilon",
                                               "[eps]", "[epsilon]", "<ε>", "@eps@"};
  return kNames.contains(absl::AsciiStrToLower(std::string(name)));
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

std::string encode_symbol_name(std::string_view name, AttDialect dialect) {
  // Without a dialect, a name with spaces came from foma, and goes back to it.
  const bool keeps_spaces = dialect == AttDialect::kFoma ||
                            (dialect == AttDialect::kPortable && (name == " " || trim_spaces(name) == name));
  return absl::StrReplaceAll(std::string(name), {{" ", keeps_spaces ? " " : "@_SPACE_@"}, {"\t", "@_TAB_@"}});
}

void validate_spellings(const std::string& path, const SymbolNames& names, AttDialect dialect) {
  for (const std::string& name : names) {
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
  for (LineReader reader(options.protected_files[0]); reader.read_line();) {
    auto [name, number] = parse_table_entry(reader);
    if (name.starts_with(kLabelNamePrefix)) continue;
    // A table has the escapes that OpenFst needs, also for a dialect that has none.
    if (dialect == AttDialect::kFoma) name = decode_symbol_name(name, dialect);
    // As in OpenFst, a name keeps its first number, and a number prints as its first name.
    if (!seen_names.insert(decode_symbol_name(name, dialect)).second) continue;
    if (number == 0 || is_epsilon_name(name)) {
      options.symbol_aliases[name] = "";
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
      std::string unused_name = fmt::format("{}{}>", kUnusedNamePrefix, options.symbol_names.size() + 1);
      while (seen_names.contains(unused_name)) unused_name += '_';
      options.symbol_names.push_back(unused_name);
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
  std::string table = "<eps>\t0\n";
  std::size_t number = 0;
  for (const std::string& name : names) {
    table += fmt::format(
        "{}\t{}\n", encode_symbol_name(name, dialect == AttDialect::kFoma ? AttDialect::kPortable : dialect),
        ++number);
  }
  return table;
}

bool has_symbol_names(const std::string& path, const SymbolNames& names, AttDialect dialect) {
  const auto first_label =
      std::ranges::find_if(names, [](const std::string& name) { return name.starts_with(kLabelNamePrefix); });
  std::set<std::string> missing_labels(first_label, names.end());
  for (LineReader reader{InputFile(path)}; reader.read_line();)
    missing_labels.erase(parse_table_entry(reader).name);
  const auto decode_name = [&](const std::string& name) { return decode_symbol_name(name, dialect); };
  return missing_labels.empty() &&
         std::ranges::equal(read_symbol_table(path, dialect).symbol_names,
                            std::span(names.begin(), first_label), {}, decode_name, decode_name);
}

void write_symbol_table(const std::string& automaton_path, const SymbolNames& names, AttDialect dialect) {
  write_file_atomically(get_symbol_table_path(automaton_path), format_symbol_table(names, dialect));
}

}  // namespace dfamin
