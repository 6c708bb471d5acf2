// Opens the input files of a command, in any format.
#pragma once

#include "automaton/part.h"
#include "interchange/text_format.h"

namespace dfamin {

struct Input {
  std::vector<Part> parts;  ///< As from open_parts. Text is one part with all rows in memory.
  SymbolNames symbol_names;
  std::optional<StateNumber> file_state_count;  ///< Of AT&T text, before a sink is added.
  std::vector<std::string> files;
  std::vector<InputFile> protected_files;  ///< Those of the options, and the implicit inputs.

  bool is_att() const { return file_state_count.has_value(); }
};

/// Opens the result of find_input_files. Without names in `options`, parts and edge lists have those of the
/// symbol tables beside them. Throws InvalidInputError.
Input open_input(std::span<const std::string> paths, const TextOptions& options);

}  // namespace dfamin
