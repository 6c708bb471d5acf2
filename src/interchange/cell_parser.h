// The spellings of an integer in a cell of an edge file or a label file.
#pragma once

#include <optional>

#include "interchange/line_reader.h"

namespace dfamin {

/// A Boolean as a database or a spreadsheet writes it.
struct Boolean {
  bool value = false;
  std::size_t notation = 0;  ///< Identifies the pair of words, such as t and f. That of true and false is 0.
};

std::optional<Boolean> parse_boolean(std::string_view text);

/// Whether `text` is how an exporter writes an absent value, such as "" or "NULL".
bool is_null(std::string_view text);

/// Parses the cells of one file, whose spellings must be consistent. Throws InvalidInputError.
class CellParser {
 public:
  /// Parses an integer that may be written as a float. Messages call it `name`.
  std::uint32_t parse_integer(const LineReader& reader, std::string_view cell, std::string_view name,
                              std::uint32_t maximum);
  std::uint32_t parse_label(const LineReader& reader, std::string_view cell);
  std::uint32_t parse_start(const LineReader& reader, std::string_view cell);

 private:
  std::string expand_float(std::string_view cell);

  std::optional<std::size_t> label_notation_;
  bool has_fixed_precision_ = false;  ///< As in 1.00e0, so the writer rounds.
  bool has_omitted_digits_ = false;   ///< As in 1.25e3.
};

}  // namespace dfamin
