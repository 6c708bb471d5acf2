// The syntax of the lines of an unweighted AT&T acceptor.
#pragma once

#include "interchange/line_reader.h"
#include "interchange/text_format.h"
#include "rows/ids.h"

namespace dfamin {

/// An arc, or a declaration of whether `state` is final.
struct AttLine {
  StateId state = 0;
  StateId target = kNoState;
  std::string_view symbol;  ///< As spelled in the file.
  bool is_final = false;

  bool is_arc() const { return target != kNoState; }
};

class AttParser {
 public:
  AttParser(const InputFile& file, const TextOptions& options) : reader_(file), options_(options) {}

  /// The result is valid until the next call. Throws InvalidInputError for a weight, a transducer arc,
  /// empty or ambiguous columns, or a second automaton.
  std::optional<AttLine> parse_line();

  const LineReader& get_reader() const { return reader_; }

 private:
  LineReader::Fields split_fields();
  bool has_weight_after_name(LineReader::Fields fields) const;
  void reject_empty_columns(LineReader::Fields fields);
  std::string suggest_weight_column(std::string_view field) const;
  std::string_view parse_symbol_columns(LineReader::Fields fields);
  void require_zero_weight(std::string_view field) const;

  LineReader reader_;
  const TextOptions& options_;
  StateId first_state_ = kNoState;             ///< Of the first line.
  std::optional<bool> has_output_column_;      ///< Of the first arc.
  std::optional<std::ptrdiff_t> indentation_;  ///< The number of tabs before the first line.
  bool has_weighted_arc_ = false;              ///< One with a weight in column 4.
  bool has_zero_symbol_arc_ = false;           ///< One that ends with a zero in column 3.
};

}  // namespace dfamin
