// The limits of the queues of storage, as shares of a node's memory limit. Each admits one item beyond it.
#pragma once

#include <algorithm>
#include <cstdint>

namespace dfamin::storage {

struct MemoryShares {
  explicit MemoryShares(std::uint64_t limit_bytes)
      : disk_queue_bytes(std::min<std::uint64_t>(limit_bytes / 16, 256 << 20)),
        active_write_bytes(std::min<std::uint64_t>(limit_bytes / 32, 32 << 20)),
        backlog_bytes(std::min<std::uint64_t>(limit_bytes / 16, 256 << 20)),
        reconstruction_bytes(limit_bytes / 16),
        read_window_bytes(std::min<std::uint64_t>(limit_bytes / 32, 32 << 20)) {}

  std::uint64_t disk_queue_bytes;      ///< Received fragments that are not durable yet.
  std::uint64_t active_write_bytes;    ///< Segments that await their quorum.
  std::uint64_t backlog_bytes;         ///< Fragments of ended writes that still await their holders' replies.
  std::uint64_t reconstruction_bytes;  ///< The inputs of incomplete reconstructions, over all reads.
  std::uint64_t read_window_bytes;     ///< What all reads have requested and not received.
};

}  // namespace dfamin::storage
