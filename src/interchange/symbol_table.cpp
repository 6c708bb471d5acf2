#include "interchange/symbol_table.h"

#include <absl/strings/str_replace.h>

#include <set>

#include "base/numbers.h"
#include "interchange/line_reader.h"
#include "interchange/line_writer.h"

namespace dfamin {

bool is_epsilon_name(std::string_view name) {
  return name == "@0@" || name == "@_EPSILON_SYMBOL_@" || name == "<eps>" || name == "<epsilon>";
}

std::string unescape_symbol_name(std::string_view name) {
  return absl::StrReplaceAll(std::string(name), {{"@_SPACE_@", " "}, {"@_TAB_@", "\t"}, {"@_COLON_@", ":"}});
}

std::string format_label_name(Label label) { return fmt::format("{}{}>", kLabelNamePrefix, label); }

std::optional<Label> parse_label_name(std::string_view name) {
  if (!name.starts_with(kLabelNamePrefix) || !name.ends_with('>')) return std::nullopt;
  return parse_number<Label>({name.begin() + kLabelNamePrefix.size(), name.end() - 1});
}

SymbolNames read_symbol_table(const std::string& path) {
  SymbolNames names;
  std::set<std::string> seen_names;
  for (LineReader reader(path); reader.read_line();) {
    const LineReader::Fields fields = reader.split_at_whitespace();
    if (fields.size() != 2 || fields[0].empty()) reader.reject_line("expected a symbol name and a number");
    const std::string_view name = fields[0];
    if (name.starts_with(kLabelNamePrefix)) continue;
    const std::size_t number = reader.parse_number(fields[1], "symbol number", kMaxSymbolCount);
    if (!seen_names.insert(unescape_symbol_name(name)).second) {
      reader.reject_line(fmt::format("symbol name {} is repeated", quote_text(name)));
    }
    if (number == 0) continue;
    if (is_epsilon_name(name)) reader.reject_line(fmt::format("epsilon has number {}, expected 0", number));
    names.resize(std::max(names.size(), number));
    if (!names[number - 1].empty()) reader.reject_line(fmt::format("symbol number {} is repeated", number));
    names[number - 1] = name;
  }
  if (names.empty()) throw InvalidInputError(fmt::format("{}: symbol table has no symbol", path));
  for (std::size_t symbol = 0; symbol < names.size(); ++symbol) {
    if (!names[symbol].empty()) continue;
    names[symbol] = fmt::format("<unused:{}>", symbol + 1);
    while (seen_names.contains(names[symbol])) names[symbol] += '_';
  }
  return names;
}

void validate_name_count(const SymbolNames& names, const Shape& shape) {
  if (!names.empty() && names.size() != shape.symbol_count) {
    throw InvalidInputError(fmt::format("symbol table has {} symbols, but the automaton has symbol_count {}",
                                        names.size(), shape.symbol_count));
  }
}

void write_symbol_table(const std::string& automaton_path, const SymbolNames& names) {
  LineWriter writer(automaton_path + ".syms");
  writer.write_line(FMT_COMPILE("<eps>\t0"));
  std::size_t number = 0;
  for (const std::string& name : names) writer.write_line(FMT_COMPILE("{}\t{}"), name, ++number);
  writer.commit_file();
}

}  // namespace dfamin
