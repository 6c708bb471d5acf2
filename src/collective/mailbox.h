#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "collective/rank_barrier.h"

namespace dfamin {

/// Counts the datagram sessions that a rank has opened.
using SessionNumber = std::uint32_t;

/// The datagrams that wait for one rank. Thread-safe.
class alignas(kCacheLineSize) Mailbox {
 public:
  static constexpr std::size_t kMaxDatagramCount = 4096;
  static constexpr std::size_t kMaxTotalSize = 1 << 20;

  /// Drops `datagram` if it would exceed a limit.
  void push_datagram(SessionNumber session, Bytes datagram);

  /// Empties the mailbox, and returns the datagrams of `session`.
  std::vector<Bytes> take_datagrams(SessionNumber session);

  const std::atomic<bool>& get_nonempty_flag() const { return is_nonempty_; }

 private:
  std::atomic<bool> is_nonempty_{false};
  std::mutex mutex_;  ///< Guards all members below, and changes of `is_nonempty_`.
  std::vector<std::pair<SessionNumber, Bytes>> entries_;
  std::size_t total_size_ = 0;
};

}  // namespace dfamin
