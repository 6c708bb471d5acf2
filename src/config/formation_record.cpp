#include "config/formation_record.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <mutex>

#include "config/node_files.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

struct FileTimes {
  std::pair<std::int64_t, std::uint32_t> birth;  ///< Zero if the file system has none.
  std::pair<std::int64_t, std::uint32_t> modification;
};

FileTimes get_file_times(const fs::path& path) {
  struct statx status = {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME, &status);
  return {{status.stx_btime.tv_sec, status.stx_btime.tv_nsec},
          {status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec}};
}

/// A restore may keep the node's directory, but then creates those within it anew.
nlohmann::json get_directory_birth_times(const NodeConfig& config, const fs::path& file) {
  return {get_file_times(file.parent_path()).birth,
          get_file_times(config.credentials.key_file.parent_path()).birth};
}

/// Serializes the writes of the records.
std::mutex& get_record_mutex() {
  static std::mutex mutex;
  return mutex;
}

std::uint64_t read_store_id(const fs::path& file) {
  return read_state_file(file).value_or(nlohmann::json::object()).value("store_id", std::uint64_t{0});
}

void write_record(const NodeConfig& config, const fs::path& file, const VoterList& voters) {
  const std::lock_guard lock(get_record_mutex());
  if (voters.addresses.empty() && fs::exists(file)) return;
  nlohmann::json record = voters;
  record["directory_birth_time"] = get_directory_birth_times(config, file);
  if (const std::uint64_t store_id = read_store_id(file); store_id != 0) record["store_id"] = store_id;
  write_state_file(file, record);
}

}  // namespace

bool has_formation_record(const NodeConfig& config) {
  const NodeFiles files(config);
  return fs::exists(files.runtime_formation_record) || fs::exists(files.config_formation_record);
}

bool can_record_formation(const NodeConfig& config) try {
  const File file = create_scratch_file(config.file.parent_path());
  file.write_at(0, std::array<std::byte, 4096>{});
  file.sync_to_disk();
  return true;
} catch (const std::system_error&) {
  return false;
}

void record_formation_beside_config(const NodeConfig& config) {
  const fs::path file = NodeFiles(config).config_formation_record;
  if (!fs::exists(file) && can_record_formation(config)) write_record(config, file, {});
}

void record_formation(const NodeConfig& config, const VoterList& voters) {
  const NodeFiles files(config);
  write_record(config, files.runtime_formation_record, voters);
  try {
    write_record(config, files.config_formation_record, voters);
  } catch (const std::system_error& error) {
    spdlog::info("the formation is recorded only in runtime_directory: {}", error.what());
  }
  fs::remove(files.unnamed_joined_marker);
}

void record_store_id(const NodeConfig& config, std::uint64_t store_id) try {
  const fs::path file = NodeFiles(config).config_formation_record;
  const std::lock_guard lock(get_record_mutex());
  if (read_store_id(file) == store_id) return;
  nlohmann::json record = read_state_file(file).value_or(VoterList{});
  // The new file would no longer show that its voters are from a copy.
  if (const FileTimes times = get_file_times(file); times.birth > times.modification)
    record.erase("directory_birth_time");
  record["store_id"] = store_id;
  write_state_file(file, record);
} catch (const std::system_error& error) {
  spdlog::info("the ID of the record store is not recorded beside node.toml: {}", error.what());
}

std::uint64_t read_recorded_store_id(const NodeConfig& config) {
  return read_store_id(NodeFiles(config).config_formation_record);
}

VoterList read_recorded_voters(const NodeConfig& config) {
  const NodeFiles files(config);
  VoterList voters;
  for (const fs::path& file : {files.runtime_formation_record, files.config_formation_record}) {
    const auto stored = read_state_record<VoterList>(file);
    if (stored && stored->supersedes(voters)) voters = *stored;
  }
  return voters;
}

bool are_recorded_voters_restored(const NodeConfig& config) {
  const NodeFiles files(config);
  for (const fs::path& file : {files.runtime_formation_record, files.config_formation_record}) {
    std::optional<nlohmann::json> record = read_state_file(file);
    if (!record || (*record)["addresses"].empty()) continue;
    // A copy is in a new directory, or keeps a modification time from before its own birth.
    const FileTimes times = get_file_times(file);
    if (times.birth <= times.modification &&
        (*record)["directory_birth_time"] == get_directory_birth_times(config, file))
      return false;
  }
  return has_formation_record(config);
}

}  // namespace dfamin
