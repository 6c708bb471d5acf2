// Paths that keep leading to one directory, also after a mount or a rename has put another in its place.
#pragma once

#include <filesystem>
#include <string>

namespace dfamin {

/// Opens `directory` until the process ends, and returns a path through that descriptor. The path is valid
/// only in this process, and must not be made canonical. Throws std::system_error.
std::filesystem::path pin_directory(const std::filesystem::path& directory);

/// Whether `path` is below a result of pin_directory.
bool is_pinned_path(const std::filesystem::path& path);

/// Replaces each result of pin_directory in `message` by its argument, which is the name that users know.
std::string restore_directory_names(std::string message);

}  // namespace dfamin
