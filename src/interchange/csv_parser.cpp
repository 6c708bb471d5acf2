#include "interchange/csv_parser.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <array>

namespace dfamin {

struct CsvColumn {
  std::uint32_t CsvRow::*field;
  std::uint32_t maximum;
  std::array<std::string_view, 4> names;
};

namespace {

constexpr std::array<CsvColumn, 5> kColumns = {{
    {&CsvRow::state, kMaxStateCount - 1, {"state", "source", "src", "from"}},
    {&CsvRow::symbol, kMaxSymbolCount - 1, {"symbol"}},
    {&CsvRow::target, kMaxStateCount - 1, {"target", "destination", "dst", "to"}},
    {&CsvRow::label, std::numeric_limits<Label>::max(), {"label"}},
    {&CsvRow::start, 1, {"start"}},
}};

/// No valid field contains a separator or a quote, so a field that does is left to fail as a number or name.
std::string_view unquote_field(std::string_view field) {
  field = trim_spaces(field);
  const bool is_quoted = field.size() >= 2 && field.starts_with('"') && field.ends_with('"');
  return is_quoted ? trim_spaces(field.substr(1, field.size() - 2)) : field;
}

}  // namespace

CsvParser::CsvParser(const std::string& path) : reader_(path) {
  if (!read_content_line())
    throw InvalidInputError(fmt::format("{}: file is empty, expected a header", path));
  header_ = reader_.get_line();
  const std::size_t separator_index = header_.find_first_of(",\t;|");
  if (separator_index != std::string::npos) separator_ = header_[separator_index];
  for (const std::string_view field : split_fields()) add_column(unquote_field(field));
  const bool has_edge_columns =
      has_column(&CsvRow::symbol) && has_column(&CsvRow::target) && !has_column(&CsvRow::start);
  const bool has_label_columns = !has_column(&CsvRow::symbol) && !has_column(&CsvRow::target);
  if (!has_column(&CsvRow::state) || !(is_label_file() ? has_label_columns : has_edge_columns)) {
    reject_header(fmt::format("header is {}", quote_text(header_)));
  }
}

bool CsvParser::has_column(std::uint32_t CsvRow::*field) const {
  return std::ranges::any_of(
      columns_, [&](const CsvColumn* column) { return column != nullptr && column->field == field; });
}

std::optional<CsvRow> CsvParser::parse_row() {
  do {
    if (!read_content_line()) return std::nullopt;
  } while (reader_.get_line() == header_);  // Concatenated files repeat it.
  const LineReader::Fields fields = split_fields();
  if (fields.size() < columns_.size() ||
      !std::ranges::all_of(fields.subspan(columns_.size()), std::ranges::empty, unquote_field)) {
    reader_.reject_line(fmt::format("row {} has {} fields, expected {} integers as in the header",
                                    quote_text(reader_.get_line()), fields.size(), columns_.size()));
  }
  CsvRow row;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const std::string_view field = unquote_field(fields[index]);
    if (const CsvColumn* column = columns_[index]) {
      row.*column->field = reader_.parse_number(field, column->names[0], column->maximum);
    } else if (!field.empty() && (index > 0 || !is_numeral(field))) {
      reader_.reject_line(
          fmt::format("column {} has the value {} but no name", index + 1, quote_text(field)));
    }
  }
  return row;
}

bool CsvParser::read_content_line() {
  while (reader_.read_line()) {
    const std::string_view line = reader_.get_line();
    if (absl::ascii_isdigit(line[0])) return true;
    const bool is_comment = header_.empty() && (line.starts_with('#') || line.starts_with("sep="));
    if (!is_comment && line.find_first_not_of(",\t;| \"") != std::string_view::npos) return true;
  }
  return false;
}

LineReader::Fields CsvParser::split_fields() {
  return separator_ == ' ' ? reader_.split_at_whitespace() : reader_.split_line(separator_);
}

void CsvParser::add_column(std::string_view name) {
  if (name.empty()) return columns_.push_back(nullptr);
  const std::string lower_case_name = absl::AsciiStrToLower(std::string(name));
  const auto column = std::ranges::find_if(kColumns, [&](const CsvColumn& candidate) {
    return std::ranges::count(candidate.names, lower_case_name) > 0;
  });
  if (column == kColumns.end()) reject_header(fmt::format("column name {} is unknown", quote_text(name)));
  if (has_column(column->field)) reject_header(fmt::format("{} repeats an earlier column", quote_text(name)));
  columns_.push_back(&*column);
}

void CsvParser::reject_header(std::string_view reason) const {
  reader_.reject_line(fmt::format(
      "columns are ambiguous: {}, expected the header source,symbol,target or state,label[,start]", reason));
}

}  // namespace dfamin
