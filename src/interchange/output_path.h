// What the path of an output means, and which paths are refused. Errors are InvalidInputError.
#pragma once

#include <span>

#include "interchange/text_format.h"

namespace dfamin {

/// Returns the text format of the output `path`, or nothing for a part. Throws if its extension names a
/// format that is not written.
std::optional<TextFormat> select_output_format(const std::string& path, const TextOptions& options);

struct OutputPaths {
  std::string output;
  std::string state_map;     ///< Empty for none.
  std::string report;        ///< Likewise.
  std::string label_table;   ///< Likewise.
  std::string byte_classes;  ///< Likewise.
};

/// Finds an unusable path before the work instead of after it. No file of `paths`, label file or symbol table
/// may replace another of them. Nor may they replace `input_files` or a protected file, unless the automaton
/// is replaced in place.
void validate_output_paths(const OutputPaths& paths, const TextOptions& options = {},
                           std::span<const std::string> input_files = {});

}  // namespace dfamin
