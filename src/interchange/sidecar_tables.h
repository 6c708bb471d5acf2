// The symbol tables and the variant record that an output replaces. Errors are InvalidInputError.
#pragma once

#include "base/file_group.h"
#include "interchange/text_format.h"

namespace dfamin {

/// Adds the changes to `group` after which exactly `names` are found for its main file, and each variant
/// keeps its names and labels. `output_paths` is the result of follow_output_links. The sidecars of
/// `group`, if any, must end with its label file. A variant that would lose its table gets a copy at once.
void prepare_symbol_tables(FileGroup& group, std::span<const std::filesystem::path> output_paths,
                           const SymbolNames& names, const TextOptions& options);

/// Restores the sidecars that an interrupted writer of `output_path` has left as placeholders.
void repair_sidecars(const std::string& output_path);

/// Whether an interrupted writer of `path`, or of a variant, has left a placeholder.
bool has_placeholder(const std::string& path);

}  // namespace dfamin
