#include "interchange/att_parser.h"

#include <fmt/core.h>

#include "base/numbers.h"

namespace dfamin {
namespace {

/// Leaves a number for the sink.
constexpr StateId kMaxState = kMaxStateCount - 2;

std::optional<double> parse_weight(std::string_view field) {
  return parse_number<double>(trim_spaces(field));
}

}  // namespace

std::optional<AttLine> AttParser::parse_line() {
  if (!reader_.read_line()) return std::nullopt;
  const LineReader::Fields fields = reader_.split_at_whitespace();
  if (fields[0] == "--") reader_.reject_line("\"--\" starts a second automaton, expected one per file");
  AttLine line{.state = reader_.parse_number(fields[0], "state", kMaxState)};
  if (fields.size() >= 3) {
    line.target = reader_.parse_number(fields[1], "target", kMaxState);
    line.symbol = parse_symbol_columns(fields);
    return line;
  }
  // foma escapes no symbol. Such an arc to state 0 would otherwise be read as a final state of weight 0.
  if (fields.size() == 2 && is_numeral(fields[1]) && reader_.get_line().ends_with('\t')) {
    reader_.reject_line(
        "symbol is empty, a tab or a line break; give it a name, or remove the trailing tabs if this is a "
        "final state");
  }
  // OpenFst prints a state that has no arc and is not final with an infinite weight.
  line.is_final = fields.size() == 1 || parse_weight(fields[1]) != std::numeric_limits<double>::infinity();
  if (line.is_final && fields.size() == 2) require_zero_weight(fields[1]);
  return line;
}

std::string_view AttParser::parse_symbol(std::string_view field) const {
  if (field.empty()) reader_.reject_line("symbol is empty");
  const std::string_view trimmed = trim_spaces(field);
  if (trimmed.size() == field.size() || field == " " || options_.has_literal_names()) return field;
  if (!is_numeral(trimmed)) {
    reader_.reject_line(
        fmt::format("symbol {} has surrounding spaces; remove them, or keep them with --att-dialect foma",
                    quote_text(field)));
  }
  return trimmed;
}

std::string_view AttParser::parse_symbol_columns(LineReader::Fields fields) {
  const bool has_output_column = options_.dialect != AttDialect::kOpenFstAcceptor;
  const std::size_t weight_index = has_output_column ? 4 : 3;
  if (fields.size() > weight_index + 1) {
    reader_.reject_line(
        fmt::format("arc has {} columns, expected at most {}", fields.size(), weight_index + 1));
  }
  constexpr std::string_view kHint = "if column 4 is a weight, use --att-dialect openfst-acceptor";
  if (first_arc_column_count_ == 0) first_arc_column_count_ = fields.size();
  if (has_output_column && (fields.size() == 3) != (first_arc_column_count_ == 3)) {
    reader_.reject_line(fmt::format("columns are ambiguous: this arc has {} and the first arc has {}; {}",
                                    fields.size(), first_arc_column_count_, kHint));
  }
  const std::string_view symbol = parse_symbol(fields[2]);
  if (has_output_column && fields.size() > 3 && fields[3] != symbol && trim_spaces(fields[3]) != symbol) {
    reader_.reject_line(
        fmt::format("transducer arc has input symbol {} and output symbol {}, expected equal symbols; {}",
                    quote_text(symbol), quote_text(fields[3]), kHint));
  }
  if (fields.size() > weight_index) require_zero_weight(fields[weight_index]);
  return symbol;
}

void AttParser::require_zero_weight(std::string_view field) const {
  if (parse_weight(field) != 0.0) {
    reader_.reject_line(fmt::format("weight is {}, expected 0 or none", quote_text(field)));
  }
}

}  // namespace dfamin
