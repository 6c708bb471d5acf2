#include "interchange/att_parser.h"

#include <fmt/core.h>

#include "base/numbers.h"

namespace dfamin {
namespace {

/// Leaves a number for the sink.
constexpr StateId kMaxState = kMaxStateCount - 2;

/// HFST prints weights with the decimal mark of the locale.
std::optional<double> parse_weight(std::string_view field) {
  std::string text(trim_spaces(field));
  std::ranges::replace(text, ',', '.');
  return parse_number<double>(text);
}

}  // namespace

std::optional<AttLine> AttParser::parse_line() {
  if (!reader_.read_line()) return std::nullopt;
  const LineReader::Fields fields = split_fields();
  if (fields[0] == "--") reader_.reject_line("\"--\" starts a second automaton, expected one per file");
  AttLine line{.state = reader_.parse_number(fields[0], "state", kMaxState)};
  if (first_state_ == kNoState) first_state_ = line.state;
  reject_empty_columns(fields);
  if (fields.size() >= 3) {
    line.target = reader_.parse_number(fields[1], "target", kMaxState);
    line.symbol = parse_symbol_columns(fields);
    return line;
  }
  // foma escapes no symbol. Such an arc to state 0 would otherwise be read as a final state of weight 0.
  if (fields.size() == 2 && is_numeral(fields[1]) &&
      (reader_.get_line().end() - fields[1].end() > 1 || reader_.get_line().ends_with('\t'))) {
    reader_.reject_line(
        "symbol is empty, a tab or a line break; give it a name, or remove the trailing whitespace if this "
        "is a "
        "final state");
  }
  // OpenFst prints a state that has no arc and is not final with an infinite weight.
  line.is_final = fields.size() == 1 || parse_weight(fields[1]) != std::numeric_limits<double>::infinity();
  if (line.is_final && fields.size() == 2) require_zero_weight(fields[1]);
  return line;
}

/// A run of tabs is one separator only if the arc uses it throughout. Otherwise a column is empty, and the
/// later ones would move into its position.
void AttParser::reject_empty_columns(LineReader::Fields fields) {
  const auto reject_column = [&](std::size_t number) {
    reader_.reject_line(
        fmt::format("column {} is empty, or the tabs between the columns differ in number; epsilon is not "
                    "allowed, and a space is written @_SPACE_@",
                    number));
  };
  const std::string_view line = reader_.get_line();
  const std::ptrdiff_t indentation = std::count(line.begin(), fields[0].begin(), '\t');
  if (indentation != indentation_.value_or(indentation))
    reader_.reject_line(
        "column 1 is empty here or on the first line, which has another number of leading tabs");
  indentation_ = indentation;
  if (fields.size() < 3) return;
  const auto count_tabs_before = [&](std::size_t index) {
    return std::max<std::ptrdiff_t>(std::count(fields[index - 1].end(), fields[index].begin(), '\t'), 1);
  };
  // Two equal names can only be the two symbols.
  const auto is_unambiguous = [&] {
    return fields.size() > 3 && fields[2] == fields[3] && !parse_weight(fields[2]);
  };
  for (std::size_t index = 2; index < fields.size(); ++index) {
    if (count_tabs_before(index) != count_tabs_before(1) && !is_unambiguous())
      reject_column(count_tabs_before(index) > count_tabs_before(1) ? index + 1 : 2);
  }
  if (fields.size() == 3 && options_.dialect != AttDialect::kOpenFstAcceptor &&
      std::find(fields[2].end(), line.end(), '\t') != line.end()) {
    reject_column(4);
  }
}

/// pyfoma writes acceptors with one symbol column and the weight "0.0".
bool AttParser::has_weight_after_name(LineReader::Fields fields) const {
  return fields.size() == 4 && fields[3] != fields[2] && starts_at_state_zero(options_.dialect) &&
         !is_numeral(fields[3]) && parse_weight(fields[3]) == 0.0;
}

/// A space separates columns, except in an arc as foma or pyfoma writes it: between tabs, the same name twice
/// or a name and a weight.
LineReader::Fields AttParser::split_fields() {
  if (reader_.get_line().find(' ') == std::string_view::npos) return reader_.split_at_tabs();
  const LineReader::Fields fields = reader_.split_at_tabs();
  if (fields.size() < 4 || (fields[2] != fields[3] && !has_weight_after_name(fields)))
    return reader_.split_at_whitespace();
  const std::string_view trimmed = trim_spaces(fields[2]);
  if (options_.dialect == AttDialect::kFoma || trimmed == fields[2] || fields[2] == " ") return fields;
  if (trimmed.empty() || (options_.dialect == AttDialect::kPortable && !is_numeral(trimmed))) {
    reader_.reject_line(
        fmt::format("symbol {} has surrounding spaces, which only foma keeps; remove them, or "
                    "write each as @_SPACE_@",
                    quote_text(fields[2])));
  }
  return reader_.split_at_whitespace();
}

/// Returns the end of a message about `field` in column 4. It names no dialect that moves the start state
/// without saying so.
std::string AttParser::suggest_weight_column(std::string_view field) const {
  if (parse_weight(field) != 0.0) return "";
  if (options_.dialect == AttDialect::kOpenFst ||
      (options_.dialect == AttDialect::kPortable && first_state_ == 0)) {
    return "; if column 4 is a weight, use --att-dialect openfst-acceptor";
  }
  if (options_.dialect != AttDialect::kPortable || is_numeral(field))
    return "; if column 4 is a weight, remove it";
  return fmt::format(
      "; if column 4 is a weight, the start state is ambiguous: it is 0 with --att-dialect foma, "
      "and {} for OpenFst",
      first_state_);
}

std::string_view AttParser::parse_symbol_columns(LineReader::Fields fields) {
  const std::string_view symbol = fields[2];
  const bool has_equal_symbols = fields.size() > 3 && fields[3] == symbol;
  const bool has_weight_column =
      options_.dialect == AttDialect::kOpenFstAcceptor || has_weight_after_name(fields);
  has_weighted_arc_ |= has_weight_column && fields.size() == 4;
  const bool follows_wider_gap = symbol.begin() - fields[1].end() > fields[1].begin() - fields[0].end();
  has_zero_symbol_arc_ |=
      fields.size() == 3 && (follows_wider_gap || !is_numeral(symbol)) && parse_weight(symbol) == 0.0;
  if (has_weighted_arc_ && has_zero_symbol_arc_)
    reader_.reject_line("symbol is empty here or in an earlier arc, which has its weight in column 3");
  const bool has_output_column = fields.size() > 3 && !has_weight_column;
  const std::size_t weight_index = has_output_column ? 4 : 3;
  if (fields.size() > weight_index + 1) {
    reader_.reject_line(
        fmt::format("arc has {} columns, expected at most {}", fields.size(), weight_index + 1));
  }
  if (has_output_column != has_output_column_.value_or(has_output_column)) {
    reader_.reject_line(
        fmt::format("columns are ambiguous: only one of this arc and the first arc has an output symbol{}",
                    has_output_column ? suggest_weight_column(fields[3]) : ""));
  }
  has_output_column_ = has_output_column;
  if (has_output_column && !has_equal_symbols) {
    reader_.reject_line(
        fmt::format("transducer arc has input symbol {} and output symbol {}, expected equal symbols{}",
                    quote_text(symbol), quote_text(fields[3]),
                    fields.size() == 4 ? suggest_weight_column(fields[3]) : ""));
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
