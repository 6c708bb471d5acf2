// Compares files by their uncompressed content. Errors are InvalidInputError.
#pragma once

#include <cstdint>
#include <string>

namespace dfamin {

std::uint64_t hash_content(const std::string& path);

bool has_equal_content(const std::string& first_path, const std::string& second_path);

}  // namespace dfamin
