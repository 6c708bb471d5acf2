#include "interchange/cell_parser.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <array>

#include "base/numbers.h"

namespace dfamin {

std::optional<Boolean> parse_boolean(std::string_view text) {
  static constexpr std::array<std::string_view, 8> kWords = {"false", "true", "f", "t",
                                                             "no",    "yes",  "n", "y"};
  if (text.empty() || absl::ascii_isdigit(text[0])) return std::nullopt;
  const std::size_t index =
      std::ranges::find(kWords, absl::AsciiStrToLower(std::string(text))) - kWords.begin();
  return index < kWords.size() ? std::optional(Boolean{index % 2 == 1, index / 2}) : std::nullopt;
}

bool is_null(std::string_view text) {
  static constexpr std::array<std::string_view, 8> kWords = {"",    "null", "none", "na",
                                                             "n/a", "nan",  "<na>", "\\n"};
  return std::ranges::count(kWords, absl::AsciiStrToLower(std::string(text))) > 0;
}

std::uint32_t CellParser::parse_integer(const LineReader& reader, std::string_view cell,
                                        std::string_view name, std::uint32_t maximum) {
  if (const std::optional value = parse_number<std::uint32_t>(cell); value && *value <= maximum)
    return *value;
  if (cell.empty() || !absl::ascii_isdigit(cell[0])) return reader.parse_number(cell, name, maximum);
  const std::string digits = expand_float(cell);
  if (!is_numeral(digits)) {
    reader.reject_line(fmt::format("{} is {}, expected an integer without rounding or thousands separators",
                                   name, quote_text(cell)));
  }
  if (has_fixed_precision_ && has_omitted_digits_) {
    reader.reject_line(
        fmt::format("{} is {}: the numbers have a fixed precision, and this or an earlier one may be "
                    "rounded; write integers",
                    name, quote_text(cell)));
  }
  return reader.parse_number(digits, name, maximum);
}

std::uint32_t CellParser::parse_label(const LineReader& reader, std::string_view cell) {
  const std::optional boolean = parse_boolean(cell);
  // Beside "n" or "0", the label "f" means final.
  const std::size_t notation = boolean ? boolean->notation : 0;
  if (notation != label_notation_.value_or(notation)) {
    reader.reject_line(
        fmt::format("label is {}, but earlier labels have another notation; expected integers, or one of the "
                    "pairs true/false, t/f, yes/no and y/n",
                    quote_text(cell)));
  }
  label_notation_ = notation;
  if (boolean) return boolean->value ? 1 : 0;
  return parse_integer(reader, cell, "label", std::numeric_limits<Label>::max());
}

std::uint32_t CellParser::parse_start(const LineReader& reader, std::string_view cell) {
  if (const std::optional boolean = parse_boolean(cell)) return boolean->value ? 1 : 0;
  return !is_numeral(cell) && is_null(cell) ? 0 : parse_integer(reader, cell, "start", 1);
}

/// Returns the digits of an integer that is written as a float, such as "7.0", "7,00" or "7e0". Returns
/// `cell` if digits may have been rounded away ("1.23E+09") or the mark may group them ("7.000").
std::string CellParser::expand_float(std::string_view cell) {
  constexpr std::size_t kMaxExponent = 18;
  constexpr std::size_t kMaxPrintfExponent = 5;  // The format %g keeps six digits.
  const std::string_view mantissa = cell.substr(0, cell.find_first_of("eE"));
  const std::string_view whole = mantissa.substr(0, mantissa.find_first_of(".,"));
  const std::string_view fraction = mantissa.substr(std::min(whole.size() + 1, mantissa.size()));
  const bool has_exponent = mantissa.size() < cell.size();
  const std::string_view exponent_text = has_exponent ? cell.substr(mantissa.size() + 1) : "0";
  const bool has_sign = exponent_text.starts_with('+') || exponent_text.starts_with('-');
  const std::optional exponent = parse_number<std::size_t>(exponent_text.substr(has_sign ? 1 : 0));
  const bool may_be_grouped = !has_exponent && fraction.size() == 3 && whole.size() <= 3 && whole[0] != '0';
  if (!exponent || may_be_grouped || fraction.find_first_not_of('0', *exponent) != std::string_view::npos)
    return std::string(cell);
  if (mantissa == "0") return "0";  // A decimal type writes 0E-18.
  if (exponent_text.starts_with('-') || *exponent > kMaxExponent) return std::string(cell);
  // Polars, Java and Julia write the shortest exact form, and give a positive exponent no sign.
  if (*exponent > fraction.size() && has_sign && (!fraction.empty() || *exponent > kMaxPrintfExponent))
    return std::string(cell);
  if (has_exponent && !has_sign) {
    has_omitted_digits_ |= *exponent > fraction.size();
    has_fixed_precision_ |= fraction.ends_with('0') && (fraction.size() > 1 || *exponent == 0);
  }
  return fmt::format("{}{:0<{}}", whole, fraction.substr(0, *exponent), *exponent);
}

}  // namespace dfamin
