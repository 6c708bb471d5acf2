#pragma once

#include <filesystem>
#include <list>
#include <mutex>
#include <optional>

#include "base/clock.h"

namespace dfamin::storage {

/// Finds a read of a pack that does not return, on a disk that may still complete writes. Thread-safe.
class ReadMonitor {
  struct Entry {
    std::filesystem::path path;
    Clock::time_point progress_time;
  };

 public:
  /// Is pending while it exists.
  class Read {
   public:
    Read(ReadMonitor& monitor, std::filesystem::path path) : monitor_(monitor) {
      const std::scoped_lock lock(monitor_.mutex_);
      entry_ = monitor_.entries_.insert(monitor_.entries_.end(), {std::move(path), Clock::now()});
    }
    Read(const Read&) = delete;
    Read& operator=(const Read&) = delete;
    ~Read() {
      const std::scoped_lock lock(monitor_.mutex_);
      monitor_.entries_.erase(entry_);
    }

    const std::filesystem::path& get_path() const { return entry_->path; }

    void record_progress() const {
      const std::scoped_lock lock(monitor_.mutex_);
      entry_->progress_time = Clock::now();
    }

   private:
    ReadMonitor& monitor_;
    std::list<Entry>::iterator entry_;
  };

  /// Returns the path of a read that has made no progress for `timeout`.
  std::optional<std::filesystem::path> find_hung_read(Clock::duration timeout) const {
    const std::scoped_lock lock(mutex_);
    for (const Entry& entry : entries_) {
      if (Clock::now() - entry.progress_time > timeout) return entry.path;
    }
    return std::nullopt;
  }

 private:
  mutable std::mutex mutex_;  ///< Guards `entries_`.
  std::list<Entry> entries_;
};

}  // namespace dfamin::storage
