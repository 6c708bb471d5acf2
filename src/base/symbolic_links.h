#pragma once

#include <filesystem>
#include <vector>

namespace dfamin {

/// Returns `path`, and then the target of the previous element for as long as that is a symbolic link.
std::vector<std::filesystem::path> follow_links(const std::filesystem::path& path);

/// As follow_links, but each element is absolute and has no link among its directories. Returns only
/// kStandardStreamPath for any name of standard output, such as /dev/stdout. Throws InvalidInputError for the
/// name of another descriptor, whose file must not be replaced.
std::vector<std::filesystem::path> follow_output_links(const std::filesystem::path& path);

bool is_standard_output(const std::filesystem::path& path);

/// Unlike std::filesystem::exists, true for a link without a target.
bool has_directory_entry(const std::filesystem::path& path);

/// Whether both paths lead to one existing file.
bool is_same_file(const std::filesystem::path& first, const std::filesystem::path& second);

}  // namespace dfamin
