// The syntax of edge files, label files and rule tables: a header that names the columns, then rows of
// integers.
#pragma once

#include <optional>

#include "interchange/cell_parser.h"
#include "interchange/line_reader.h"
#include "interchange/space_columns.h"

namespace dfamin {

/// An edge file sets `state`, `symbol` and `target`. A label file sets `state`, `label` and maybe `start`.
struct CsvRow {
  StateId state = 0;
  std::uint32_t symbol = 0;
  StateId target = 0;
  Label label = 0;
  std::uint32_t start = 0;
  std::uint32_t rule_id = 0;
  std::uint32_t byte = 0;
  bool has_null = false;  ///< The `rule_id` of a label table, or the `symbol` of byte classes, is absent.
};

enum class CsvKind {
  kEdgeList,     ///< An edge file or a label file.
  kLabelTable,   ///< Sets `label` and `rule_id`. The header is optional.
  kByteClasses,  ///< Sets `byte` and `symbol`. Likewise.
};

struct CsvColumn;
struct CsvSchema;

/// Removes the surrounding spaces and quotes.
std::string_view unquote_field(std::string_view field);

/// Whether a column of this name holds remarks, which are ignored.
bool is_free_text_column(std::string_view name);

/// Throws InvalidInputError.
class CsvParser {
 public:
  /// Reads the header, which determines the separator and the order of the columns.
  explicit CsvParser(const InputFile& file, CsvKind kind = CsvKind::kEdgeList);

  bool has_column(std::uint32_t CsvRow::*field) const;
  /// Whether the header has the column `name` in any spelling, or that column is free text.
  bool has_column_name(std::string_view name) const;
  bool is_label_file() const { return has_column(&CsvRow::label); }

  std::optional<CsvRow> parse_row();

  const LineReader& get_reader() const { return reader_; }

  /// Whether the text file `path` begins with a header of `kind`, even an invalid one.
  static bool has_header(const std::string& path, CsvKind kind = CsvKind::kEdgeList);

  /// Whether the file `path` is text with a header, or begins with a row of numbers as AT&T text does too.
  static bool has_rows(const std::string& path);

  /// Throws if a line before the header of `file` names a start state other than 0.
  static void reject_start_in_title(const InputFile& file);

 private:
  /// Reads `file` from its first line, with the columns of `other`.
  CsvParser(const InputFile& file, const CsvParser& other);

  void reject_rows_before(std::uint64_t header_line_number);
  /// Advances to the next row that is neither empty nor a header, and returns its fields.
  std::optional<LineReader::Fields> read_fields();
  void parse_header(const std::string& path);
  void assume_header();
  void reject_partition_columns(const std::filesystem::path& path) const;
  void add_column(std::string_view name);
  std::uint32_t parse_value(std::string_view field, const CsvColumn& column);
  [[noreturn]] void reject_header(std::string_view reason) const;

  const CsvSchema& schema_;
  LineReader reader_;
  bool is_at_first_row_ = false;  ///< The file has no header, and `reader_` has read a row instead.
  CellParser cells_;
  std::string header_;
  char separator_ = ' ';
  std::vector<const CsvColumn*> columns_;      ///< Null for an unnamed column: padding, or a row index.
  std::optional<SpaceColumns> space_columns_;  ///< Set if `separator_` is a space.
};

}  // namespace dfamin
