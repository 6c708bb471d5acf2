#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace dfamin {

inline constexpr std::size_t kMaxNamedCount = 10;

/// Joins the first kMaxNamedCount `names` with commas, and counts the others.
inline std::string join_names(std::vector<std::string> names) {
  const std::size_t omitted_count = names.size() - std::min(names.size(), kMaxNamedCount);
  names.resize(names.size() - omitted_count);
  return fmt::format("{}{}", fmt::join(names, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

}  // namespace dfamin
