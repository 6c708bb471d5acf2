#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/periodic_task.h"
#include "storage/read_monitor.h"

namespace dfamin::storage {

/// Finds a failed or hung disk on a node that is otherwise idle: it sets the times of each of `directories`
/// and syncs them, which needs no free space. It also reports the hung reads of `reads`. Thread-safe.
class DiskProbe {
 public:
  DiskProbe(std::vector<std::filesystem::path> directories, const ReadMonitor& reads,
            std::chrono::milliseconds timeout);

  /// Another write has completed, so the disk is at worst slow.
  void record_progress();

  /// Returns the error of the last probe, or says that nothing has completed within the timeout. Empty for a
  /// working disk. Does not block.
  std::string get_error() const { return find_error(timeout_); }
  /// Whether there is an error by a fraction of the timeout, which a busy disk can exceed too.
  bool is_stalled() const;

 private:
  std::string find_error(std::chrono::milliseconds timeout) const;
  void probe_directories();

  const std::vector<std::filesystem::path> directories_;
  const ReadMonitor& reads_;
  const std::chrono::milliseconds timeout_;

  mutable std::mutex mutex_;  ///< Guards the next three members.
  std::optional<std::filesystem::path> pending_directory_;
  Clock::time_point progress_time_;
  std::string error_;
  PeriodicTask task_;
};

}  // namespace dfamin::storage
