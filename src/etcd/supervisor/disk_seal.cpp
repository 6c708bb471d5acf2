#include "etcd/supervisor/disk_seal.h"

#include <sys/stat.h>

#include "base/machine.h"

namespace dfamin {
namespace {

/// All zero if `file` is missing.
struct stat get_file_status(const std::filesystem::path& file) {
  struct stat status = {};
  stat(file.c_str(), &status);
  return status;
}

nlohmann::json get_file_identity(const std::filesystem::path& file) {
  const struct stat status = get_file_status(file);
  return {status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

/// An incremental restore such as `rsync -a` skips the unchanged seal, but backdates the log that it
/// replaces.
bool is_backdated(const std::filesystem::path& file) {
  const struct stat status = get_file_status(file);
  return std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec) <
         std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

}  // namespace

DiskState inspect_seal(const NodeFiles& files) {
  const std::optional<nlohmann::json> recorded = read_state_file(files.seal_identity);
  if (!recorded || recorded->at("identity") != get_file_identity(files.seal) ||
      is_backdated(find_newest_log_file(files.etcd_directory))) {
    revoke_seal(files);
    return DiskState::kReplaced;
  }
  return recorded->at("boot_id") == get_boot_id() ? DiskState::kIntact : DiskState::kRebooted;
}

void seal_etcd_directory(const NodeFiles& files) {
  write_file_atomically(files.seal, "", kPrivateFileMode);
  write_state_file(files.seal_identity,
                   {{"identity", get_file_identity(files.seal)}, {"boot_id", get_boot_id()}});
}

void revoke_seal(const NodeFiles& files) {
  if (std::filesystem::remove(files.seal_identity)) sync_directory(files.seal_identity.parent_path());
}

}  // namespace dfamin
