// Finds the files of an input, and their formats. Errors are InvalidInputError.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace dfamin {

enum class InputFormat { kPart, kShard, kAtt, kEdgeList };

struct InputFiles {
  InputFormat format = InputFormat::kPart;
  std::vector<std::string> paths;  ///< Not empty.
};

/// Returns the format of one file.
InputFormat detect_format(const std::string& path);

/// Replaces each directory of `paths` by all files below it, except for markers such as _SUCCESS. Throws
/// unless they are data files of one format.
InputFiles find_input_files(std::span<const std::string> paths);

}  // namespace dfamin
