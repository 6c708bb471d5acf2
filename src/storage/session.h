#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <set>
#include <stop_token>

#include "base/segment_store.h"
#include "net/transport.h"

namespace dfamin::storage {

/// Blocked operations check their deadlines and their session this often.
inline constexpr std::chrono::milliseconds kPollInterval{20};

/// The state that the operations of one JobStore share.
struct Session {
  std::uint32_t epoch_number = 0;  ///< See Locator.
  std::stop_source abort_source;
  std::atomic<std::uint64_t> bytes_sent = 0;
  std::atomic<std::uint64_t> bytes_received = 0;
  /// If set, a read that makes no progress calls it now and then with a segment that it cannot read. An
  /// exception ends the read.
  std::function<void(const SegmentRef&)> check_unreadable_segment;
  /// Reads treat these nodes as unhealthy. Must not change during a read.
  std::set<NodeId> silent_nodes;

  static AbortedError make_aborted_error() { return AbortedError("storage operation was aborted"); }
  void throw_if_aborted() const {
    if (abort_source.stop_requested()) throw make_aborted_error();
  }
};

}  // namespace dfamin::storage
