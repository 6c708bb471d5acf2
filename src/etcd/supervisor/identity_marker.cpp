#include "etcd/supervisor/identity_marker.h"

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

/// An incremental restore such as `rsync -a` skips the unchanged marker, but backdates the log that it
/// replaces.
bool is_backdated(const std::filesystem::path& file) {
  const struct stat status = get_file_status(file);
  return std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec) <
         std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

bool is_marker_unchanged(const NodeFiles& files, const nlohmann::json& recorded) {
  return recorded.value("identity", nlohmann::json()) == get_file_identity(files.marker) &&
         !is_backdated(find_newest_log_file(files.etcd_directory));
}

/// Includes the marker's birth time, which each start renews, in case the record is restored with the log.
/// Null if the file system has no birth times.
nlohmann::json describe_log_end(const NodeFiles& files) {
  struct statx marker = {};
  statx(AT_FDCWD, files.marker.c_str(), 0, STATX_BTIME, &marker);
  if ((marker.stx_mask & STATX_BTIME) == 0) return nullptr;
  const timespec write_time = get_file_status(find_newest_log_file(files.etcd_directory)).st_mtim;
  return {marker.stx_btime.tv_sec, marker.stx_btime.tv_nsec, write_time.tv_sec, write_time.tv_nsec,
          read_raft_log(files.etcd_directory).position.index};
}

bool is_locked(const std::filesystem::path& file) {
  struct flock lock = {.l_type = F_WRLCK};
  return fcntl(File(file, O_RDONLY).get_descriptor(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

void write_marker(const NodeFiles& files, const std::string& boot_id) {
  if (const std::filesystem::path log_file = find_newest_log_file(files.etcd_directory);
      is_backdated(log_file))
    utimensat(AT_FDCWD, log_file.c_str(), nullptr, 0);
  write_file_atomically(files.marker, "", kPrivateFileMode);
  write_state_file(files.marker_identity,
                   {{"identity", get_file_identity(files.marker)}, {"boot_id", boot_id}});
}

}  // namespace

nlohmann::json get_file_identity(const std::filesystem::path& file) {
  const struct stat status = get_file_status(file);
  return {status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

DiskState inspect_marker(const NodeFiles& files) {
  const std::optional<nlohmann::json> recorded = read_state_file(files.marker_identity);
  const bool has_log_end = recorded && !recorded->value("log_end", nlohmann::json()).is_null();
  if (!recorded || !(is_marker_unchanged(files, *recorded) ||
                     (has_log_end && recorded->at("log_end") == describe_log_end(files)))) {
    revoke_marker(files);
    return DiskState::kReplaced;
  }
  try {
    if (has_log_end) write_marker(files, recorded->value("boot_id", ""));
  } catch (const std::system_error&) {
    revoke_marker(files);  // A node with a full disk must start too.
  }
  return recorded->value("boot_id", "") == get_boot_id() ? DiskState::kIntact : DiskState::kRebooted;
}

void mark_etcd_directory(const NodeFiles& files) { write_marker(files, get_boot_id()); }

void renew_marker(const NodeFiles& files, std::uint64_t min_index) {
  const std::optional<nlohmann::json> recorded = read_state_file(files.marker_identity);
  if (recorded && !is_marker_unchanged(files, *recorded) && min_index > 0 &&
      read_raft_log(files.etcd_directory).position.index >= min_index &&
      is_locked(find_newest_log_file(files.etcd_directory)))
    write_marker(files, recorded->value("boot_id", ""));
}

void record_log_end(const NodeFiles& files) {
  std::optional<nlohmann::json> recorded = read_state_file(files.marker_identity);
  if (!recorded || !is_marker_unchanged(files, *recorded)) return;
  (*recorded)["log_end"] = describe_log_end(files);
  write_state_file(files.marker_identity, *recorded);
}

void revoke_marker(const NodeFiles& files) {
  if (std::filesystem::remove(files.marker_identity)) sync_directory(files.marker_identity.parent_path());
}

}  // namespace dfamin
