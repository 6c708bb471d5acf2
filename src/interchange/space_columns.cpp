#include "interchange/space_columns.h"

#include <fmt/core.h>

namespace dfamin {

SpaceColumns::SpaceColumns(std::string_view header, LineReader::Fields names, bool has_free_text)
    : has_free_text_(has_free_text), may_have_index_(header.find_first_not_of(' ') == 1) {
  for (const std::string_view name : names) {
    const Extent extent{name.begin() - header.begin(), name.end() - header.begin()};
    has_single_spaces_ &= names_.empty() || extent.first_offset == names_.back().end_offset + 1;
    names_.push_back(extent);
  }
}

LineReader::Fields SpaceColumns::select_cells(const LineReader& reader, LineReader::Fields fields) {
  const bool has_index =
      has_single_spaces_ && may_have_index_ && fields.size() == names_.size() + 1 && is_numeral(fields[0]);
  if (has_index != has_index_.value_or(has_index))
    reader.reject_line(
        "columns are ambiguous: only one of this row and the first row has a field for a row index");
  has_index_ = has_index;
  if (has_index) return fields.subspan(1);
  while (fields.size() > names_.size() && fields.back().empty()) fields = fields.first(fields.size() - 1);
  if (has_single_spaces_ && fields.size() == names_.size()) return fields;
  while (!fields.empty() && fields.back().empty()) fields = fields.first(fields.size() - 1);
  cells_.clear();
  std::ranges::remove_copy_if(fields, std::back_inserter(cells_), std::ranges::empty);
  // The words of free text could make up for an empty cell.
  if (cells_.size() == fields.size() || (cells_.size() >= names_.size() && !has_free_text_)) return cells_;
  if (!has_gaps_of_header(reader.get_line()) && !is_aligned_with_header(reader.get_line())) {
    reader.reject_line(
        fmt::format("columns of row {} are ambiguous: its spaces may be padding or an empty cell; write an "
                    "empty cell as \"\"",
                    quote_text(reader.get_line())));
  }
  return cells_;
}

bool SpaceColumns::has_gaps_of_header(std::string_view line) const {
  if (cells_.size() > names_.size() || cells_[0].begin() - line.begin() != names_[0].first_offset)
    return false;
  for (std::size_t index = 1; index < cells_.size(); ++index) {
    if (cells_[index].begin() - cells_[index - 1].end() !=
        names_[index].first_offset - names_[index - 1].end_offset)
      return false;
  }
  return true;
}

/// Whether each cell is below its name, and below no other.
bool SpaceColumns::is_aligned_with_header(std::string_view line) const {
  if (cells_.size() > names_.size()) return false;
  for (std::size_t index = 0; index < cells_.size(); ++index) {
    for (const Extent& name : names_) {
      const bool overlaps = cells_[index].begin() - line.begin() < name.end_offset &&
                            cells_[index].end() - line.begin() > name.first_offset;
      if (overlaps != (&name == &names_[index])) return false;
    }
  }
  return true;
}

}  // namespace dfamin
