#include "interchange/symbol_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <set>

#include "automaton/file_extension.h"
#include "base/numbers.h"
#include "interchange/line_reader.h"
#include "interchange/line_writer.h"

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
  TextOptions options{dialect};
  std::map<std::uint64_t, std::string> names;
  std::set<std::string> seen_names;
  bool is_lossy = false;
  for (LineReader reader(path); reader.read_line();) {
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

std::vector<std::string> list_symbol_table_owners(const std::string& automaton_path) {
  if (automaton_path == kStandardStreamPath) return {};
  const std::string plain_path = automaton_path.substr(
      0, automaton_path.size() - parse_file_extension(automaton_path).compression.size());
  std::vector owners{automaton_path};
  for (const char* extension : {"", ".zst", ".gz"}) {
    if (plain_path + extension != automaton_path) owners.push_back(plain_path + extension);
  }
  std::erase_if(owners, [](const std::string& owner) {
    std::error_code ignored;
    return !std::filesystem::exists(get_symbol_table_path(owner), ignored);
  });
  return owners;
}

std::optional<std::string> find_symbol_table(const std::string& automaton_path) {
  for (const std::string& owner : list_symbol_table_owners(automaton_path)) {
    if (owner == automaton_path || !std::filesystem::exists(owner)) return get_symbol_table_path(owner);
  }
  return std::nullopt;
}

void write_symbol_table(const std::string& automaton_path, const SymbolNames& names, AttDialect dialect) {
  LineWriter writer(get_symbol_table_path(automaton_path));
  writer.write_line(FMT_COMPILE("<eps>\t0"));
  std::size_t number = 0;
  for (const std::string& name : names) {
    writer.write_line(
        FMT_COMPILE("{}\t{}"),
        encode_symbol_name(name, dialect == AttDialect::kFoma ? AttDialect::kPortable : dialect), ++number);
  }
  writer.commit_file();
}

}  // namespace dfamin
