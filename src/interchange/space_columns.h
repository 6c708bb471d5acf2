#pragma once

#include "interchange/line_reader.h"

namespace dfamin {

/// The columns of a table that is separated by spaces. Two spaces enclose an empty cell for a CSV writer, but
/// are padding in aligned text.
class SpaceColumns {
 public:
  /// `names` are the non-empty fields of the line `header`.
  SpaceColumns(std::string_view header, LineReader::Fields names, bool has_free_text);

  /// Returns the cells of the current line of `reader`, whose `fields` are split at single spaces. They are
  /// valid until the next call. Throws InvalidInputError if their columns are ambiguous.
  LineReader::Fields select_cells(const LineReader& reader, LineReader::Fields fields);

 private:
  struct Extent {
    std::ptrdiff_t first_offset;
    std::ptrdiff_t end_offset;
  };

  bool has_gaps_of_header(std::string_view line) const;
  bool is_aligned_with_header(std::string_view line) const;

  std::vector<Extent> names_;
  bool has_free_text_;
  bool has_single_spaces_ = true;
  bool may_have_index_;            ///< pandas gives its row index an empty name.
  std::optional<bool> has_index_;  ///< Of the first row.
  std::vector<std::string_view> cells_;
};

}  // namespace dfamin
