#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/file.h"

namespace dfamin {

/// Allocates the space of a file on a background thread, before its content is known. On tmpfs, allocation is
/// three quarters of the cost of a write. The destructor abandons the allocations that have not started.
class SpaceReserver {
 public:
  /// `file` must outlive this object.
  explicit SpaceReserver(const AtomicFile& file);

  /// Announces that the file will have at least `size` bytes. Does not block.
  void request_size(std::uint64_t size);

 private:
  /// Returns false if a stop is requested first.
  bool wait_for_request(std::uint64_t size, const std::stop_token& stop_token);

  std::mutex mutex_;  ///< Guards `requested_size_`.
  std::condition_variable_any request_grew_;
  std::uint64_t requested_size_ = 0;
  std::jthread thread_;
};

}  // namespace dfamin
