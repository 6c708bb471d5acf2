#include "base/pinned_directory.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/file.h"

namespace dfamin {
namespace {

struct PinRegistry {
  std::mutex mutex;
  std::vector<File> directories;
  std::vector<std::pair<std::string, std::string>> names;  ///< The pinned path, and the original one.
};

/// Never destroyed, because the log's thread uses it during the exit.
PinRegistry& get_pin_registry() {
  static auto* const registry = new PinRegistry;
  return *registry;
}

}  // namespace

std::filesystem::path pin_directory(const std::filesystem::path& directory) {
  File file(directory, O_PATH | O_DIRECTORY);
  // The suffix keeps the path of descriptor 1 from being a prefix of that of descriptor 10.
  std::string pinned_path = fmt::format("/proc/self/fd/{}/.", file.get_descriptor());
  PinRegistry& registry = get_pin_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.directories.push_back(std::move(file));
  registry.names.emplace_back(pinned_path, directory.string());
  return pinned_path;
}

bool is_pinned_path(const std::filesystem::path& path) {
  PinRegistry& registry = get_pin_registry();
  const std::scoped_lock lock(registry.mutex);
  return std::ranges::any_of(registry.names,
                             [&](const auto& name) { return path.native().starts_with(name.first); });
}

std::string restore_directory_names(std::string message) {
  PinRegistry& registry = get_pin_registry();
  const std::scoped_lock lock(registry.mutex);
  absl::StrReplaceAll(registry.names, &message);
  return message;
}

}  // namespace dfamin
