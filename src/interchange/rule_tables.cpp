#include "interchange/rule_tables.h"

#include <absl/strings/ascii.h>

#include "base/sort.h"
#include "interchange/csv_parser.h"
#include "interchange/line_writer.h"

namespace dfamin {
namespace {

struct Column {
  std::string_view name;
  std::uint32_t maximum = UINT32_MAX;
};

/// Calls `visit(reader, key, value)` for each row. A header is optional, and may exchange the columns.
void read_pairs(const std::string& path, const Column& key, const Column& value, const auto& visit) {
  LineReader reader{InputFile(path)};
  std::size_t key_index = 0;
  for (bool is_first_line = true; reader.read_line(); is_first_line = false) {
    const LineReader::Fields fields = reader.split_quoted_fields(',');
    if (fields.size() != 2) {
      reader.reject_line(
          fmt::format("row has {} columns, expected {},{}", fields.size(), key.name, value.name));
    }
    const std::array cells = {unquote_field(fields[0]), unquote_field(fields[1])};
    if (is_first_line && !is_numeral(cells[0]) && !is_numeral(cells[1])) {
      const auto has_name = [&](std::size_t index, const Column& column) {
        return absl::AsciiStrToLower(std::string(cells[index])) == column.name;
      };
      key_index = has_name(0, key) ? 0 : 1;
      if (!has_name(key_index, key) || !has_name(1 - key_index, value)) {
        reader.reject_line(
            fmt::format("header is {}, expected {},{}", quote_text(reader.get_line()), key.name, value.name));
      }
      continue;
    }
    const std::uint32_t key_number = reader.parse_number(cells[key_index], key.name, key.maximum);
    visit(reader, key_number, reader.parse_number(cells[1 - key_index], value.name, value.maximum));
  }
}

}  // namespace

LabelTable read_label_table(const std::string& path) {
  Buffer<std::uint64_t> pairs;
  read_pairs(path, {"label"}, {"rule_id"}, [&](const LineReader& reader, Label label, RuleId rule_id) {
    if (label == 0) reader.reject_line("label 0 means no match, and cannot have a rule");
    pairs.push_back(pack_pair(label, rule_id));
  });
  sort_distinct_keys(pairs);
  LabelTable table;
  for (const std::uint64_t pair : pairs) table.add_rule(get_high(pair), get_low(pair));
  return table;
}

std::unique_ptr<AtomicFile> write_label_table(const std::string& path, const LabelTable& table) {
  LineWriter writer(path, std::make_unique<AtomicFile>(path));
  writer.write_line(FMT_COMPILE("label,rule_id"));
  for (const Label label : table.get_labels()) {
    for (const RuleId rule_id : table.find_rules(label))
      writer.write_line(FMT_COMPILE("{},{}"), label, rule_id);
  }
  return writer.take_file();
}

ByteClasses read_byte_classes(const std::string& path, std::uint32_t symbol_count) {
  ByteClasses classes;
  const auto add_byte = [&](const LineReader& reader, std::uint32_t byte, std::uint32_t symbol) {
    if (const std::uint32_t previous = classes[byte].value_or(symbol); previous != symbol)
      reader.reject_line(fmt::format("byte {} has the symbols {} and {}", byte, previous, symbol));
    classes[byte] = symbol;
  };
  read_pairs(path, {"byte", UINT8_MAX}, {"symbol", symbol_count - 1}, add_byte);
  // With no byte, any two automata would be equal on all payloads but the empty one.
  if (classes == ByteClasses{}) throw InvalidInputError(fmt::format("{}: byte classes have no row", path));
  return classes;
}

std::unique_ptr<AtomicFile> write_byte_classes(const std::string& path, const ByteClasses& classes) {
  LineWriter writer(path, std::make_unique<AtomicFile>(path));
  writer.write_line(FMT_COMPILE("byte,symbol"));
  for (unsigned byte = 0; const std::optional<std::uint32_t>& symbol : classes) {
    if (symbol) writer.write_line(FMT_COMPILE("{},{}"), byte, *symbol);
    ++byte;
  }
  return writer.take_file();
}

}  // namespace dfamin
