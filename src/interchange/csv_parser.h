// The syntax of edge files and label files: a header that names the columns, then rows of integers.
#pragma once

#include <optional>

#include "interchange/line_reader.h"

namespace dfamin {

/// An edge file sets `state`, `symbol` and `target`. A label file sets `state`, `label` and maybe `start`.
struct CsvRow {
  StateId state = 0;
  std::uint32_t symbol = 0;
  StateId target = 0;
  Label label = 0;
  std::uint32_t start = 0;
};

struct CsvColumn;

/// Throws InvalidInputError.
class CsvParser {
 public:
  /// Reads the header, which determines the separator and the order of the columns.
  explicit CsvParser(const std::string& path);

  bool has_column(std::uint32_t CsvRow::*field) const;
  bool is_label_file() const { return has_column(&CsvRow::label); }

  std::optional<CsvRow> parse_row();

  const LineReader& get_reader() const { return reader_; }

 private:
  /// Skips comments before the header, and the lines that have only empty fields.
  bool read_content_line();
  LineReader::Fields split_fields();
  void add_column(std::string_view name);
  [[noreturn]] void reject_header(std::string_view reason) const;

  LineReader reader_;
  std::string header_;
  char separator_ = ' ';
  std::vector<const CsvColumn*> columns_;  ///< Null for an unnamed column: padding, or a row index.
};

}  // namespace dfamin
