#include "interchange/csv_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <array>
#include <functional>

#include "base/symbolic_links.h"
#include "interchange/start_state.h"

namespace dfamin {

struct CsvColumn {
  std::uint32_t CsvRow::*field;  ///< Null for free text, which is ignored.
  std::uint32_t maximum;
  std::array<std::string_view, 7> names;
  bool is_nullable = false;
};

struct CsvSchema {
  std::span<const CsvColumn> columns;
  std::string_view expected_header;
  bool has_fixed_columns;  ///< A file has all `columns`, and without a header in that order.
};

namespace {

constexpr CsvColumn kFreeTextColumn = {
    nullptr, 0, {"comment", "comments", "remark", "remarks", "note", "notes", "description"}};
constexpr CsvColumn kLabelColumn = {&CsvRow::label, std::numeric_limits<Label>::max(), {"label"}};

constexpr std::array<CsvColumn, 5> kEdgeListColumns = {{
    {&CsvRow::state, kMaxStateCount - 1, {"state", "source", "src", "from"}},
    {&CsvRow::symbol, kMaxSymbolCount - 1, {"symbol"}},
    {&CsvRow::target, kMaxStateCount - 1, {"target", "destination", "dst", "to"}},
    kLabelColumn,
    {&CsvRow::start, 1, {"start"}},
}};
constexpr std::array<CsvColumn, 2> kLabelTableColumns = {
    {kLabelColumn, {&CsvRow::rule_id, UINT32_MAX, {"rule_id"}, /*is_nullable=*/true}}};
constexpr std::array<CsvColumn, 2> kByteClassColumns = {
    {{&CsvRow::byte, UINT8_MAX, {"byte"}},
     {&CsvRow::symbol, kMaxSymbolCount - 1, {"symbol"}, /*is_nullable=*/true}}};

const CsvSchema& get_schema(CsvKind kind) {
  static constexpr std::array<CsvSchema, 3> kSchemas = {{
      {kEdgeListColumns, "expected the header source,symbol,target or state,label[,start]", false},
      {kLabelTableColumns, "expected label,rule_id", true},
      {kByteClassColumns, "expected byte,symbol", true},
  }};
  return kSchemas.at(static_cast<std::size_t>(kind));
}

constexpr std::string_view kPunctuation = ",\t;| \"#";
constexpr std::uint64_t kMaxTitleLineCount = 1000;

bool has_name(const CsvColumn& column, std::string_view name) {
  return !name.empty() && std::ranges::count(column.names, absl::AsciiStrToLower(std::string(name))) > 0;
}

const CsvColumn* find_column(const CsvSchema& schema, std::string_view name) {
  if (has_name(kFreeTextColumn, name)) return &kFreeTextColumn;
  const auto column = std::ranges::find_if(
      schema.columns, [&](const CsvColumn& candidate) { return has_name(candidate, name); });
  return column == schema.columns.end() ? nullptr : &*column;
}

char find_separator(std::string_view header) {
  const std::size_t index = header.find_first_of(",\t;|");
  return index == std::string_view::npos ? ' ' : header[index];
}

std::vector<std::string> split_words(std::string_view line) {
  return absl::StrSplit(std::string(line), absl::ByAnyChar(std::string(kPunctuation)), absl::SkipEmpty());
}

/// Whether most words of `line` are column names, which those of a title are not.
bool is_header_line(const CsvSchema& schema, std::string_view line) {
  std::vector<std::string> words = split_words(line);
  std::erase_if(words, [](const std::string& word) { return word == "Unnamed:" || is_numeral(word); });
  const std::size_t name_count =
      std::ranges::count_if(words, std::bind_front(find_column, std::cref(schema)));
  return name_count >= 2 &&
         (line.starts_with('#') ? name_count == words.size() : 2 * name_count > words.size());
}

bool is_data_line(std::string_view line) {
  const std::vector<std::string> words = split_words(line);
  return !line.starts_with('#') && words.size() >= 2 && is_numeral(words[0]) && is_numeral(words[1]);
}

/// Returns the line number of the header, which is the last one before the data, or 0. NumPy writes it as a
/// comment.
std::uint64_t find_header_line(const InputFile& file, CsvKind kind) {
  std::uint64_t line_number = 0;
  for (LineReader reader(file); reader.read_line() && reader.get_line_number() <= kMaxTitleLineCount;) {
    if (is_data_line(reader.get_line())) break;
    if (!is_header_line(get_schema(kind), reader.get_line())) {
      if (line_number > 0 && !reader.get_line().starts_with('#')) break;
      continue;
    }
    line_number = reader.get_line_number();
    if (!reader.get_line().starts_with('#')) break;
  }
  return line_number;
}

}  // namespace

std::string_view unquote_field(std::string_view field) {
  field = trim_spaces(field);
  const bool is_quoted = field.size() >= 2 && field.starts_with('"') && field.ends_with('"');
  return is_quoted ? trim_spaces(field.substr(1, field.size() - 2)) : field;
}

bool is_free_text_column(std::string_view name) { return has_name(kFreeTextColumn, name); }

void CsvParser::reject_start_in_title(const InputFile& file) {
  const std::uint64_t header_line_number = find_header_line(file, CsvKind::kEdgeList);
  for (LineReader reader(file); reader.read_line() && reader.get_line_number() < header_line_number;) {
    if (!declares_start_state(reader.get_line())) continue;
    reader.reject_line(fmt::format("title {} names a start state, expected a start column in the label file",
                                   quote_text(reader.get_line())));
  }
}

bool CsvParser::has_header(const std::string& path, CsvKind kind) {
  return find_header_line(InputFile(path), kind) > 0;
}

bool CsvParser::has_rows(const std::string& path) {
  try {
    LineReader reader{InputFile(path)};
    return reader.read_line() && (is_data_line(reader.get_line()) || has_header(path));
  } catch (const InvalidInputError&) {
    return false;
  }
}

CsvParser::CsvParser(const InputFile& file, CsvKind kind) : schema_(get_schema(kind)), reader_(file) {
  const std::uint64_t header_line_number = find_header_line(file, kind);
  if (!reader_.read_line()) {
    if (schema_.has_fixed_columns) return;
    throw InvalidInputError(fmt::format("{}: file is empty, {}", file.path, schema_.expected_header));
  }
  if (header_line_number == 0) {
    const std::vector<std::string> words = split_words(reader_.get_line());
    if (schema_.has_fixed_columns && !words.empty() && absl::ascii_isdigit(words[0][0])) {
      assume_header();
      return;
    }
    if (is_data_line(reader_.get_line()))
      reader_.reject_line(fmt::format("header is missing, {}", schema_.expected_header));
  }
  while (reader_.get_line_number() < header_line_number) reader_.require_unchanged_file(reader_.read_line());
  parse_header(file.path);
  if (header_line_number > 1) CsvParser(file, *this).reject_rows_before(header_line_number);
}

CsvParser::CsvParser(const InputFile& file, const CsvParser& other)
    : schema_(other.schema_),
      reader_(file),
      header_(other.header_),
      separator_(other.separator_),
      columns_(other.columns_),
      space_columns_(other.space_columns_) {}

/// A valid row must not be skipped as a title.
void CsvParser::reject_rows_before(std::uint64_t header_line_number) {
  for (std::uint64_t count = 1; count < header_line_number; ++count) {
    try {
      if (!parse_row() || reader_.get_line_number() > header_line_number) return;
    } catch (const InvalidInputError&) {
      continue;
    }
    if (!reader_.get_line().starts_with('#'))
      reader_.reject_line(fmt::format("row precedes the header in line {}", header_line_number));
  }
}

void CsvParser::parse_header(const std::string& path) {
  header_ = reader_.get_line();
  separator_ = find_separator(header_);
  std::vector<std::string_view> names;
  for (std::string_view field : reader_.split_quoted_fields(separator_)) {
    if (names.empty() && field.starts_with('#')) field.remove_prefix(1);
    if (separator_ != ' ' || !field.empty()) add_column(unquote_field(names.emplace_back(field)));
  }
  if (separator_ == ' ')
    space_columns_.emplace(reader_.get_line(), names, /*has_free_text=*/has_column(nullptr));
  while (!columns_.empty() && columns_.back() == nullptr) columns_.pop_back();
  const bool has_edge_columns =
      has_column(&CsvRow::symbol) && has_column(&CsvRow::target) && !has_column(&CsvRow::start);
  const bool has_label_columns = !has_column(&CsvRow::symbol) && !has_column(&CsvRow::target);
  const bool is_valid =
      schema_.has_fixed_columns
          ? std::ranges::all_of(schema_.columns,
                                [&](const CsvColumn& column) { return has_column(column.field); })
          : has_column(&CsvRow::state) && (is_label_file() ? has_label_columns : has_edge_columns);
  if (is_valid) return;
  for (const std::filesystem::path& name : follow_links(path)) reject_partition_columns(name);
  reject_header(fmt::format("header is {}", quote_text(header_)));
}

void CsvParser::assume_header() {
  is_at_first_row_ = true;
  separator_ = find_separator(reader_.get_line());
  for (const CsvColumn& column : schema_.columns) columns_.push_back(&column);
  header_ = fmt::format("{}{}{}", columns_[0]->names[0], separator_, columns_[1]->names[0]);
  const std::string_view header = header_;
  const std::array names = {header.substr(0, header.find(separator_)),
                            header.substr(header.find(separator_) + 1)};
  if (separator_ == ' ') space_columns_.emplace(header, names, /*has_free_text=*/false);
}

/// Explains a missing column. Spark and Hive move it into directories named COLUMN=VALUE.
void CsvParser::reject_partition_columns(const std::filesystem::path& path) const {
  for (const std::filesystem::path& directory : path.parent_path()) {
    const std::string name = directory.string().substr(0, directory.string().find('='));
    if (name == directory.string() || find_column(schema_, name) == nullptr || has_column_name(name))
      continue;
    reader_.reject_line(fmt::format(
        "column {} is in the directory name {}, expected it in the file; export without partitionBy",
        quote_text(name), quote_text(directory.string())));
  }
}

bool CsvParser::has_column_name(std::string_view name) const {
  const CsvColumn* column = find_column(schema_, name);
  return column != nullptr && (column->field == nullptr || has_column(column->field));
}

bool CsvParser::has_column(std::uint32_t CsvRow::*field) const {
  return std::ranges::any_of(
      columns_, [&](const CsvColumn* column) { return column != nullptr && column->field == field; });
}

std::optional<LineReader::Fields> CsvParser::read_fields() {
  while (std::exchange(is_at_first_row_, false) || reader_.read_line()) {
    const LineReader::Fields fields = reader_.split_quoted_fields(separator_);
    const std::string_view line = reader_.get_line();
    // Concatenated files repeat the header.
    if (absl::ascii_isdigit(line[0]) ||
        (line != header_ && line.find_first_not_of(",\t;| \"\r\n") != std::string_view::npos))
      return space_columns_ ? space_columns_->select_cells(reader_, fields) : fields;
  }
  return std::nullopt;
}

std::optional<CsvRow> CsvParser::parse_row() {
  const std::optional next_fields = read_fields();
  if (!next_fields) return std::nullopt;
  const LineReader::Fields fields = *next_fields;
  // A spreadsheet may omit the separator before an empty last cell.
  const bool may_end_early = columns_.back()->field == &CsvRow::start || columns_.back()->field == nullptr;
  const std::size_t min_field_count = columns_.size() - (may_end_early ? 1 : 0);
  if (fields.size() < min_field_count ||
      !std::ranges::all_of(fields.subspan(std::min(fields.size(), columns_.size())), std::ranges::empty,
                           unquote_field)) {
    reader_.reject_line(fmt::format("row {} has {} fields, expected {} integers as in the header {}",
                                    quote_text(reader_.get_line()), fields.size(), columns_.size(),
                                    quote_text(header_)));
  }
  CsvRow row;
  for (std::size_t index = 0; index < std::min(fields.size(), columns_.size()); ++index) {
    const std::string_view field = unquote_field(fields[index]);
    if (const CsvColumn* column = columns_[index]) {
      if (column->is_nullable && !is_numeral(field) && is_null(field)) {
        row.has_null = true;
      } else if (column->field != nullptr) {
        row.*column->field = parse_value(field, *column);
      }
    } else if (!field.empty() && (index > 0 || !is_numeral(field))) {
      reader_.reject_line(
          fmt::format("column {} has the value {} but no name", index + 1, quote_text(field)));
    }
  }
  return row;
}

std::uint32_t CsvParser::parse_value(std::string_view field, const CsvColumn& column) {
  if (column.field == &CsvRow::label) return cells_.parse_label(reader_, field);
  if (column.field == &CsvRow::start) return cells_.parse_start(reader_, field);
  return cells_.parse_integer(reader_, field, column.names[0], column.maximum);
}

void CsvParser::add_column(std::string_view name) {
  if (name.empty() || name.starts_with("Unnamed: "))
    return columns_.push_back(nullptr);  // As pandas calls it.
  const CsvColumn* column = find_column(schema_, name);
  if (column == nullptr) reject_header(fmt::format("column name {} is unknown", quote_text(name)));
  if (column->field != nullptr && has_column(column->field))
    reject_header(fmt::format("{} repeats an earlier column", quote_text(name)));
  columns_.push_back(column);
}

void CsvParser::reject_header(std::string_view reason) const {
  reader_.reject_line(fmt::format("columns are ambiguous: {}, {}", reason, schema_.expected_header));
}

}  // namespace dfamin
