#include "base/symbolic_links.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "base/file.h"

namespace dfamin {

namespace fs = std::filesystem;

std::vector<fs::path> follow_links(const fs::path& path) {
  constexpr std::size_t kMaxLinkCount = 40;  // As in Linux.
  std::vector paths{path};
  while (path != kStandardStreamPath && fs::is_symlink(paths.back())) {
    if (paths.size() > kMaxLinkCount)
      throw InvalidInputError(fmt::format("{}: too many levels of symbolic links", path.string()));
    paths.push_back(paths.back().parent_path() / fs::read_symlink(paths.back()));
  }
  return paths;
}

std::vector<fs::path> follow_output_links(const fs::path& path) {
  if (path == kStandardStreamPath) return {path};
  std::vector<fs::path> paths = follow_links(path);
  for (fs::path& element : paths) {
    element = fs::weakly_canonical(fs::absolute("." / element).parent_path()) / element.filename();
    if (!is_same_file(element.parent_path(), "/proc/self/fd")) continue;
    if (element.filename() == "1") return {kStandardStreamPath};
    throw InvalidInputError(fmt::format(
        "{}: output is an open descriptor, expected a file, or - for standard output", path.string()));
  }
  return paths;
}

bool is_standard_output(const fs::path& path) { return follow_output_links(path)[0] == kStandardStreamPath; }

bool has_directory_entry(const fs::path& path) {
  std::error_code error;
  const fs::file_status status = fs::symlink_status(path, error);
  if (!fs::status_known(status) && error != std::errc::filename_too_long)
    throw std::system_error(error, fmt::format("cannot stat {}", path.string()));
  return fs::exists(status);
}

bool is_same_file(const fs::path& first, const fs::path& second) {
  std::error_code ignored;
  return first != kStandardStreamPath && second != kStandardStreamPath &&
         fs::equivalent(first, second, ignored);
}

}  // namespace dfamin
