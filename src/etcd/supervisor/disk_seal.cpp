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

/// An incremental restore such as `rsync -a` skips the unchanged seal, but backdates the log that it
/// replaces.
bool is_backdated(const std::filesystem::path& file) {
  const struct stat status = get_file_status(file);
  return std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec) <
         std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

bool is_seal_unchanged(const NodeFiles& files, const nlohmann::json& recorded) {
  return recorded.value("identity", nlohmann::json()) == get_file_identity(files.seal) &&
         !is_backdated(find_newest_log_file(files.etcd_directory));
}

/// Includes the seal's birth time, which each start renews, in case the record is restored with the log. Null
/// if the file system has no birth times.
nlohmann::json describe_log_end(const NodeFiles& files) {
  struct statx seal = {};
  statx(AT_FDCWD, files.seal.c_str(), 0, STATX_BTIME, &seal);
  if ((seal.stx_mask & STATX_BTIME) == 0) return nullptr;
  const timespec write_time = get_file_status(find_newest_log_file(files.etcd_directory)).st_mtim;
  return {seal.stx_btime.tv_sec, seal.stx_btime.tv_nsec, write_time.tv_sec, write_time.tv_nsec,
          read_raft_log(files.etcd_directory).position.index};
}

bool is_locked(const std::filesystem::path& file) {
  struct flock lock = {.l_type = F_WRLCK};
  return fcntl(File(file, O_RDONLY).get_descriptor(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

void write_seal(const NodeFiles& files, const std::string& boot_id) {
  if (const std::filesystem::path log_file = find_newest_log_file(files.etcd_directory);
      is_backdated(log_file))
    utimensat(AT_FDCWD, log_file.c_str(), nullptr, 0);
  write_file_atomically(files.seal, "", kPrivateFileMode);
  write_state_file(files.seal_identity, {{"identity", get_file_identity(files.seal)}, {"boot_id", boot_id}});
}

}  // namespace

nlohmann::json get_file_identity(const std::filesystem::path& file) {
  const struct stat status = get_file_status(file);
  return {status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

DiskState inspect_seal(const NodeFiles& files) {
  const std::optional<nlohmann::json> recorded = read_state_file(files.seal_identity);
  const bool has_log_end = recorded && !recorded->value("log_end", nlohmann::json()).is_null();
  if (!recorded || !(is_seal_unchanged(files, *recorded) ||
                     (has_log_end && recorded->at("log_end") == describe_log_end(files)))) {
    revoke_seal(files);
    return DiskState::kReplaced;
  }
  try {
    if (has_log_end) write_seal(files, recorded->value("boot_id", ""));
  } catch (const std::system_error&) {
    revoke_seal(files);  // A node with a full disk must start too.
  }
  return recorded->value("boot_id", "") == get_boot_id() ? DiskState::kIntact : DiskState::kRebooted;
}

void seal_etcd_directory(const NodeFiles& files) { write_seal(files, get_boot_id()); }

void renew_seal(const NodeFiles& files, std::uint64_t min_index) {
  const std::optional<nlohmann::json> recorded = read_state_file(files.seal_identity);
  if (recorded && !is_seal_unchanged(files, *recorded) && min_index > 0 &&
      read_raft_log(files.etcd_directory).position.index >= min_index &&
      is_locked(find_newest_log_file(files.etcd_directory)))
    write_seal(files, recorded->value("boot_id", ""));
}

void record_log_end(const NodeFiles& files) {
  std::optional<nlohmann::json> recorded = read_state_file(files.seal_identity);
  if (!recorded || !is_seal_unchanged(files, *recorded)) return;
  (*recorded)["log_end"] = describe_log_end(files);
  write_state_file(files.seal_identity, *recorded);
}

void revoke_seal(const NodeFiles& files) {
  if (std::filesystem::remove(files.seal_identity)) sync_directory(files.seal_identity.parent_path());
}

}  // namespace dfamin
