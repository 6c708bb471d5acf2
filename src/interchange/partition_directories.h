// Spark, Hive and Arrow move a column of a table into the names of its directories.
#pragma once

#include <span>

#include "base/input_file.h"
#include "rows/ids.h"

namespace dfamin {

/// Throws InvalidInputError for a directory or file name that holds a column which the files lack, unless
/// that column cannot change the automaton. All files have a valid header.
void validate_partitions(std::span<const InputFile> edge_files, std::span<const InputFile> label_files,
                         StateId state_count);

}  // namespace dfamin
