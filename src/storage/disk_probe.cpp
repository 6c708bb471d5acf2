#include "storage/disk_probe.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/pinned_directory.h"
#include "storage/pack_file.h"

namespace dfamin::storage {
namespace {

constexpr int kProbesPerTimeout = 4;
/// One read can have several MB, which takes a slow disk longer than a probe.
constexpr int kTimeoutsPerRead = 2;

/// Returns an empty string on success. A missing directory is no fault of a disk.
std::string probe_directory(const std::filesystem::path& path) try {
  const File directory(path, O_RDONLY | O_DIRECTORY);
  if (futimens(directory.get_descriptor(), nullptr) != 0) throw_file_error("write to", path);
  directory.sync_to_disk();
  return {};
} catch (const std::system_error& error) {
  return is_resource_shortage(error) || error.code() == std::errc::no_such_file_or_directory ? ""
                                                                                             : error.what();
}

}  // namespace

DiskProbe::DiskProbe(std::vector<std::filesystem::path> directories, const ReadMonitor& reads,
                     std::chrono::milliseconds timeout)
    : directories_(std::move(directories)),
      reads_(reads),
      timeout_(timeout),
      task_("probing the disk", timeout / kProbesPerTimeout, [this] { probe_directories(); }) {}

void DiskProbe::record_progress() {
  const std::scoped_lock lock(mutex_);
  progress_time_ = Clock::now();
}

bool DiskProbe::is_stalled() const { return !find_error(timeout_ / kProbesPerTimeout).empty(); }

std::string DiskProbe::find_error(std::chrono::milliseconds timeout) const {
  if (const auto path = reads_.find_hung_read(kTimeoutsPerRead * timeout)) {
    return fmt::format("a read of {} has not completed within {} ms", restore_directory_names(*path),
                       kTimeoutsPerRead * timeout.count());
  }
  const std::scoped_lock lock(mutex_);
  if (!pending_directory_ || Clock::now() - progress_time_ < timeout) return error_;
  return fmt::format("a write to {} has not completed within {} ms",
                     restore_directory_names(*pending_directory_), timeout.count());
}

void DiskProbe::probe_directories() {
  std::string error;
  std::unique_lock lock(mutex_);
  for (auto directory = directories_.begin(); directory != directories_.end() && error.empty(); ++directory) {
    pending_directory_ = *directory;
    progress_time_ = Clock::now();
    lock.unlock();
    error = probe_directory(*directory);
    lock.lock();
  }
  pending_directory_.reset();
  error_ = std::move(error);
}

}  // namespace dfamin::storage
