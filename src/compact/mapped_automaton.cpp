#include "compact/mapped_automaton.h"

namespace dfamin::compact {

MappedAutomaton::MappedAutomaton(std::span<const Part> parts)
    : files_(parts.begin(), parts.end()), tables_(files_[0].read_tables()) {
  const ByteSpan encoded_tables = files_[0].read_encoded_tables();
  StateNumber end_state = 0;
  for (const MappedFile& file : files_) {
    if (file.get_result_digest() != files_[0].get_result_digest() ||
        !std::ranges::equal(file.read_encoded_tables(), encoded_tables)) {
      throw InvalidInputError(
          fmt::format("{} and {}: files belong to different results, or have different tables", parts[0].path,
                      file.get_part().path));
    }
    // An empty part may lie within the range of another.
    end_states_.push_back(end_state = std::max(end_state, file.get_part().range.row_count == 0
                                                              ? 0
                                                              : file.get_part().range.get_end_state()));
  }
}

bool are_compact_files(std::span<const Part> parts) {
  const auto is_compact = [](const Part& part) { return part.format.layout == PartLayout::kCompact; };
  const auto compact_part = std::ranges::find_if(parts, is_compact);
  const auto other_part = std::ranges::find_if_not(parts, is_compact);
  if (compact_part != parts.end() && other_part != parts.end()) {
    throw InvalidInputError(
        fmt::format("{} and {}: input mixes .dfz files with other parts; name the files of one automaton",
                    compact_part->path, other_part->path));
  }
  return compact_part != parts.end();
}

}  // namespace dfamin::compact
