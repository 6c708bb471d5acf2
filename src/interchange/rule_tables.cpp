#include "interchange/rule_tables.h"

#include "base/sort.h"
#include "interchange/csv_parser.h"
#include "interchange/line_writer.h"

namespace dfamin {

LabelTable read_label_table(const std::string& path) {
  Buffer<std::uint64_t> pairs;
  CsvParser parser(InputFile(path), CsvKind::kLabelTable);
  while (const std::optional row = parser.parse_row()) {
    if (row->label == 0 && !row->has_null)
      parser.get_reader().reject_line("label 0 means no match, and cannot have a rule");
    if (row->label != 0 && row->has_null)
      parser.get_reader().reject_line(fmt::format("label {} has no rule_id", row->label));
    if (row->label != 0) pairs.push_back(pack_pair(row->label, row->rule_id));
  }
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
  CsvParser parser(InputFile(path), CsvKind::kByteClasses);
  while (const std::optional row = parser.parse_row()) {
    if (row->has_null) continue;
    const LineReader& reader = parser.get_reader();
    if (row->symbol >= symbol_count) {
      reader.reject_line(
          fmt::format("symbol is {}, expected less than symbol_count {}; symbols count from 0, and the table "
                      "may be that of another automaton",
                      row->symbol, symbol_count));
    }
    if (const std::uint32_t previous = classes[row->byte].value_or(row->symbol); previous != row->symbol)
      reader.reject_line(fmt::format("byte {} has the symbols {} and {}", row->byte, previous, row->symbol));
    classes[row->byte] = row->symbol;
  }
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
