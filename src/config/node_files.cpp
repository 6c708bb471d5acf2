#include "config/node_files.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/format_version.h"
#include "base/process.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

/// Also covers the layout of the etcd keys: a node that saw no job records would delete their data.
constexpr std::uint32_t kStateFileVersion = 2;

std::string compute_checksum(nlohmann::json object) {
  object.erase("checksum");
  const std::string text = object.dump();
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

}  // namespace

void create_private_directory(const fs::path& directory) {
  if (fs::is_directory(directory)) return;
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
  sync_directory(directory / "..");
}

File lock_node_directories(const NodeConfig& config) try {
  const NodeFiles files(config);
  create_private_directory(config.runtime_directory);
  create_private_directory(config.data_directory);
  create_private_directory(files.state.parent_path());
  return lock_file(files.lock);
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format("{}: data_directory and runtime_directory must be writable: {}",
                                       config.file.string(), error.what()));
}

void write_state_file(const fs::path& file, nlohmann::json object) {
  object["version"] = kStateFileVersion;
  object["checksum"] = compute_checksum(object);
  write_file_atomically(file, object.dump(2), kPrivateFileMode);
}

std::optional<nlohmann::json> read_state_file(const fs::path& file) {
  if (!fs::exists(file)) return std::nullopt;
  nlohmann::json object = nlohmann::json::parse(read_file(file), nullptr, /*allow_exceptions=*/false);
  if (!object.contains("version") || !object["version"].is_number_unsigned()) return std::nullopt;
  if (object["version"] != kStateFileVersion && object.contains("checksum")) {
    // A newer release may compute its checksum differently, but not as if it had written this version.
    nlohmann::json original = object;
    original["version"] = kStateFileVersion;
    if (object["checksum"] == compute_checksum(original)) return std::nullopt;
  }
  FormatVersion{file.native(), kStateFileVersion}.require_readable(object["version"]);
  if (object.contains("checksum") && object["checksum"] != compute_checksum(object)) return std::nullopt;
  return std::make_optional(std::move(object));
}

}  // namespace dfamin
